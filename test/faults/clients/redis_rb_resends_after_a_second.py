"""redis-rb 5 gives a reply one second, and then sends the request again. Here an INCR takes 1.3 s, as its user's home is paused for that long.
--valkey shows the same on Valkey, which is paused itself. --control gives a reply 2 s. Needs Ruby with the redis gem, of any release."""
from lib.valkey import *

key = "count:{eu-north/u42}"
PROGRAM = f"""require "redis"
client = Redis.new(port: ARGV[0].to_i, timeout: ARGV[1].to_f)
client.ping; puts "ready"; $stdout.flush; $stdin.gets
begin client.incr("{key}"); rescue Redis::BaseError => error; warn error.message; end"""


def trial(port, pause, resume):
    ask = lambda *words: until_answered(lambda: Conn(f"127.0.0.1:{port}")(*words), 20, "no answer")
    ask("SET", key, 0)
    app = subprocess.Popen(["ruby", "-e", PROGRAM, str(port), "2" if "--control" in sys.argv else "1"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    app.stdout.readline(), pause(), app.stdin.close(), time.sleep(1.3), resume(), app.wait(), time.sleep(3)
    print("one INCR has left", count := int(ask("GET", key)))
    sys.exit(count > 1)


isolate("-n")
need_library("Ruby with redis-rb", "ruby", "-rredis", "-e", "")
if "--valkey" in sys.argv:
    with valkey() as server:
        trial(server.port, server.pause, server.resume)
with cluster("--port", "0", "--shards", "4", "--memory", "128MiB") as c:
    trial(int(c.nodes("us-west")[0]["addr"].split(":")[1]), lambda: c.fault("pause", "eu-north"), lambda: c.fault("resume", "eu-north"))
