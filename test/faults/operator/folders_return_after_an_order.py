"""Two cases, named by the first argument.
`advice` (the default): every volume was missing, and all but one node's are back. That node runs, and needs only a restart.
  Status must not advise declaring it lost, and the order must be refused while it answers. --control: it is restarted too.
`discard`: the volumes are missing but for a standby node's, and the operator gives `start-empty` as status offers. They are then found,
  and put back. The nodes may refuse them, but must not destroy what they hold. --control: the order is not given."""
from lib.real import *

control = "--control" in sys.argv


def put_back(c, *names):
    c.stop(*names)
    for n in names:
        shutil.rmtree(c.data(n))
        os.rename(c.data(n) + ".volume", c.data(n))
    c.start(*names)


with real() as c:
    first, keys = c.names(), [f"balance:{{west/u{i}}}" for i in range(200)]
    if "discard" in sys.argv:
        c.regions["west"].append("west-4")
        c.init()
        c.start("west-4")
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    time.sleep(3)
    c.stop(*c.names())
    for n in first:
        os.rename(c.data(n), c.data(n) + ".volume")
    c.start(*c.names())
    time.sleep(8)
    if "discard" not in sys.argv:
        put_back(c, *(first if control else first[:-1]))
        time.sleep(10)
        advised = c.run("west-1", "status", "--json")[1].count("declare-lost eu-3")
        taken = advised and c.run("eu-1", "declare-lost", "eu-3")[0] == 0 and "declared a node lost" in "".join(open(f"{c.dir}/{n}.log").read() for n in first)
        figure = f"eu-3 runs and answers; status advised declaring it lost {advised} times, and the order was {'taken' if taken else 'not taken'}"
        need(not advised, figure)
    else:
        if not control:
            need(c.run("west-1", "start-empty")[0] == 0 and c.healthy("west-1"), "the shards did not start")
        for n in first:
            put_back(c, n) if not control else None
            time.sleep(0 if control else 3)
        if control:
            put_back(c, *first)
        healthy = c.healthy("west-4", 30)
        dead = [n for n in c.names() if c.procs[n].poll() is not None]
        lost = sum(v != "800" for v in c.conn("west-4").pipeline([("GET", k) for k in keys]))
        figure = f"with every real folder back, status is {'healthy' if healthy else 'not healthy'}, {len(dead)} nodes have exited, and {lost} of {len(keys)} confirmed writes are lost"
        # The order gave the writes up, so they need not be served. But no node may exit, and for each shard that is not served
        # status must name where the old data is: set aside, or in a replica that has stopped on the conflict or waits for an order.
        said, values = c.run("west-4", "status")[1], c.conn("west-4").pipeline([("GET", k) for k in keys])
        shard_of = lambda slot: slot * c.shards // 16384
        kept = {shard_of(int(slot)) for d, slot in re.findall(r"(/\S+/given-up-(\d+)-\w+)", said) if os.listdir(d)}
        for shards in re.findall(r"shards? ([\d, ]+) (?:is|are) waiting for (?:an operator, as its final entries conflict|the folders that)", said):
            kept |= set(map(int, shards.split(", ")))
        import binascii
        gone = sum(v != "800" and shard_of(binascii.crc_hqx(k[k.index("{") + 1:-1].encode(), 0) % 16384) not in kept for k, v in zip(keys, values))
        figure = f"{len(dead)} nodes have exited; of {lost} writes that are not served, status says where all but {gone} are kept"
        need(not dead and not gone, said + figure)
    print(figure)
