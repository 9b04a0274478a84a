"""Passwords, certificates and then their authority are replaced under load. No request may fail, and no process restart.
A connection that keeps the old password must get NOAUTH once that is removed, and stay open."""
from lib.real import *
import ssl, threading

with real(tls=True, shards=3) as c:
    password, errors, done, counts = PASSWORD, [], threading.Event(), []
    trust = ssl.create_default_context(cafile=f"{c.dir}/homestead-config/ca.pem")

    def connect(name):
        conn = Conn(c.addr(name))
        conn.sock = trust.wrap_socket(conn.sock, server_hostname="127.0.0.1")
        conn.file = conn.sock.makefile("rb")
        return conn

    def load(name, reconnects):
        conn, n, used = None, 0, None
        try:
            while not done.is_set():
                if not conn or reconnects:
                    conn, used = connect(name), None
                if used != password:
                    assert (reply := conn("AUTH", "shop", used := password)) == "OK", reply
                keys, n = [f"n{{{r}/{name}{reconnects}{i}}}" for r in c.regions for i in range(4)], n + 1
                replies = conn.pipeline([(verb, k) for k in keys for verb in ("INCR", "GET")])
                assert replies == [n, str(n)] * len(keys), replies
                counts.append(len(replies))
        except Exception as error:
            errors.append(f"{step}: {name}: {error!r}"[:300])

    def change(name, old="", new=""):
        global step
        step, text = name, open(f"{c.dir}/cluster.toml").read()
        open(f"{c.dir}/cluster.toml", "w").write(text.replace(old, new, 1))
        subprocess.run([c.binary, "init", "cluster.toml"], cwd=c.dir, check=True, capture_output=True)
        time.sleep(8)  # for the files to be noticed, and open connections to be judged again
        need(all("config_refused 0" in re.sub(r"{.*}", "", c.http(n, "/metrics")) for n in c.names()), f"{name}: {c.run('west-1', 'status')[1]}")

    def served():
        return {connect(n).sock.getpeercert(True) for n in c.names()}

    def openssl(name, *words):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "90", "-subj", f"/CN={name}",
                        "-keyout", f"{name}.key", "-out", f"{name}.pem", *words], cwd=c.dir, check=True, capture_output=True)

    openssl("outside", "-addext", "keyUsage=keyCertSign")
    for n in c.names():
        openssl(n, "-CA", "outside.pem", "-CAkey", "outside.key", "-addext", "subjectAltName=DNS:peer.homestead,IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE")
    open(f"{c.dir}/both.pem", "w").write(open(f"{c.dir}/outside.pem").read() + open(f"{c.dir}/homestead-config/ca.pem").read())
    trust.load_verify_locations(f"{c.dir}/outside.pem")

    step, first = "the start", served()
    threads = [threading.Thread(target=load, args=(n, r), daemon=True) for n in c.names() for r in (False, True)]
    for t in threads:
        t.start()
    new = subprocess.run([c.binary, "hash-password"], input="battery-staple", capture_output=True, text=True).stdout.strip()
    change("two passwords", f'password_hash = "{c.hash}"', f'password_hashes = ["{c.hash}", "{new}"]')
    password, left = "battery-staple", connect("west-1")
    need(left("AUTH", "shop", PASSWORD) == "OK", "the old password failed beside the new")
    time.sleep(3)  # for the programs to move
    change("the new password alone", f'["{c.hash}", ', "[")
    old_works, renewed = connect("west-1")("AUTH", "shop", PASSWORD) == "OK", served()
    need("NOAUTH" in str(left("GET", "k")) and left("AUTH", "shop", password) == "OK", "a connection outlasted its password")
    own, outside = 'cert_file = "cert.pem"\nkey_file = "key.pem"\n', f'cert_file = "{c.dir}/{{name}}.pem"\nkey_file = "{c.dir}/{{name}}.key"\n'
    change("two authorities", "[[region]]", f'[peer_tls]\nca_file = "{c.dir}/both.pem"\n{own}[[region]]')
    change("certificates from outside", own, f"{outside}[client_tls]\n{outside}")
    change("the new authority alone", "both.pem", "outside.pem")
    done.set()
    for t in threads:
        t.join()
    certificates = len(first | renewed | served())
    starts = sum(open(f"{c.dir}/{n}.log").read().count('"msg":"started"') for n in c.names())
    print(*errors[:5], f"{sum(counts)} requests, {len(errors)} errors, {certificates} certificates, {starts} starts; the old password works: {old_works}", sep="\n")
    sys.exit(bool(errors) or old_works or certificates != 27 or starts != 9)
