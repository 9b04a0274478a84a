"""A connection breaks in place of delivering the reply to one INCR, as when its node dies. redis-py, on its defaults, sends the INCR again, and reports
no error. --valkey shows the same on Valkey. --control breaks nothing. Needs redis-py."""
from lib.valkey import *
import redis

isolate("-n")
with either_server() as port:
    until_answered(lambda: Conn(f"127.0.0.1:{port}")("SET", "count:{us-west/u42}", 0), 20, "the server takes no writes")
    front = relay(port, lambda data: data if data != b":1\r\n" or "--control" in sys.argv else b"")
    print("one INCR gave", count := redis.Redis(port=front).incr("count:{us-west/u42}"))
    sys.exit(count != 1)
