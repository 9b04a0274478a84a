"""HS.DO's first key only names the partition. An ioredis program with no keyPrefix names each user by `user:{id}`, and sends
HS.DO by its own name, which ioredis never prefixes. Its requests must run, as on v0.7.0 (--old). --control: it names them by `{id}`."""
from lib.real import *

need_node("ioredis")
program = """
const [port, user] = process.argv.slice(1), r = new (require("ioredis"))(+port, "127.0.0.1");
(async () => {
  for (const command of [["SET", "cart:{u42}", "kettle"], ["HS.SCAN", "{u42}", 0], ["HSET", "{u42}", "name", "Ann"], ["HS.ERASE", "{u42}"]])
    await r.call("HS.DO", user, "RUN", command.length, ...command).then(
      reply => console.log(command[0], JSON.stringify(reply[1])), e => { console.log(command[0], e.message); process.exitCode = 1 });
  r.disconnect();
})()"""
with real("0afbe02d" if "--old" in sys.argv else None, regions=("west", "east"), shards=1) as c:
    done = subprocess.run(["node", "-e", program, str(c.port("west-1")), "{u42}" if "--control" in sys.argv else "user:{u42}"], timeout=60)
    need(done.returncode == 0, "a program without a prefix was refused")
