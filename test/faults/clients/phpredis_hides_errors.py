"""phpredis gives false for an error, as it does for a missing key. And it cannot read an error from EXEC, but waits out its timeout. Here that error
is a failed guard. --valkey shows the same on Valkey, where memory runs out just before the EXEC. Needs PHP and phpredis."""
from lib.valkey import *

PROGRAM = """
[, $port, $valkey] = $argv;
[$r, $other, $key] = [new Redis, new Redis, "cart:{us-west/u42}"];
$r->connect("127.0.0.1", (int)$port) && $other->connect("127.0.0.1", (int)$port);
echo "a missing key gives ", json_encode($r->get("none$key")), ", and an error ", json_encode($error = $r->get($key)), "\n";
$r->multi()->rPush($key, "kettle");
$valkey ? $other->config("SET", "maxmemory", "1") : $r->rawCommand("HS.REQUIRE", $key, "MISSING");
$start = microtime(true);
try { $outcome = json_encode($r->exec()); } catch (RedisException $e) { $outcome = $e->getMessage(); }
printf("EXEC gave %s after %.1f s\n", $outcome, $took = microtime(true) - $start);
exit((int)($error === false || $took > 2));"""
isolate("-n")
need_library("PHP with phpredis", "php", "--ri", "redis")
with either_server() as port:
    until_answered(lambda: Conn(f"127.0.0.1:{port}")("RPUSH", "cart:{us-west/u42}", "tulips"), 20, "the server takes no writes")
    sys.exit(subprocess.run(["php", "-d", "default_socket_timeout=3", "-r", PROGRAM, str(port), str(int("--valkey" in sys.argv))]).returncode)
