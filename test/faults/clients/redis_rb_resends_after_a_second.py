"""redis-rb 5 gives a reply one second, and then sends the request again. Here a relay delays the reply to an INCR by 1.3 s, as a failover may.
--valkey shows the same on Valkey. --control gives a reply 2 s. Needs Ruby with the redis gem, of any release."""
from lib.valkey import *

key = "count:{us-west/u42}"
PROGRAM = f'require "redis"; puts Redis.new(port: ARGV[0].to_i, timeout: ARGV[1].to_f).incr("{key}")'


def delay(data):
    time.sleep(1.3 if data == b":1\r\n" else 0)
    return data


isolate("-n")
need_library("Ruby with redis-rb", "ruby", "-rredis", "-e", "")
with either_server() as port:
    until_answered(lambda: Conn(f"127.0.0.1:{port}")("SET", key, 0), 20, "the server takes no writes")
    count = subprocess.run(["ruby", "-e", PROGRAM, str(relay(port, delay)), "2" if "--control" in sys.argv else "1"], stdout=subprocess.PIPE, check=True).stdout
    print("one INCR gave", int(count))
    sys.exit(int(count) != 1)
