"""An ioredis program with no keyPrefix sends FCALL hs.do, and names the key of the command after RUN. Its requests must run,
also those of HS.SCAN and HS.ERASE, whose keys only name the partition."""
from lib.real import *

need_node("ioredis")
program = """
const [port] = process.argv.slice(1), r = new (require("ioredis"))(+port, "127.0.0.1");
(async () => {
  for (const command of [["SET", "cart:{u42}", "kettle"], ["HS.SCAN", "{u42}", 0], ["HSET", "{u42}", "name", "Ann"], ["HS.ERASE", "{u42}"]])
    await r.fcall("hs.do", 1, command[1], "RUN", command.length, ...command).then(
      reply => console.log(command[0], JSON.stringify(reply[1])), e => { console.log(command[0], e.message); process.exitCode = 1 });
  r.disconnect();
})()"""
with real(regions=("west", "east"), shards=1) as c:
    done = subprocess.run(["node", "-e", program, str(c.port("west-1"))], timeout=60)
    need(done.returncode == 0, "a program without a prefix was refused")
