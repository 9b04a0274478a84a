"""A wrong password must be refused, and must never keep the right one out.

After a node's restart, the first client to sign in as the operator sends the password with its C string's closing
zero byte, as sizeof in place of strlen does. The control's first client appends an "x" instead.
"""
from lib.real import *
import ssl

WRONG = PASSWORD + ("x" if "--control" in sys.argv else "\0")

with real(tls=True, regions=("west", "east"), shards=3) as c:
    def sign_in(password):
        conn = Conn(c.addr("west-2"))
        conn.sock = ssl.create_default_context(cafile=f"{c.dir}/homestead-config/ca.pem").wrap_socket(conn.sock, server_hostname="127.0.0.1")
        conn.file = conn.sock.makefile("rb")
        return conn("AUTH", "operator", password)[:9]

    c.stop("west-2")
    c.start("west-2")
    need(c.ready("west-2"), "the node did not start")
    wrong = sign_in(WRONG)
    right = [time.sleep(1) or sign_in(PASSWORD) for _ in range(5)]
    code, text = c.run("west-2", "status")
    print(f"status exits {code}: {text.strip().splitlines()[-1]}")
    figure = f"the wrong password got {wrong}; then the right one was refused {5 - right.count('OK')} times of 5"
    need(wrong == "WRONGPASS" and right.count("OK") == 5, figure)
    print(figure)
