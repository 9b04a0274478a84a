"""feeds.md: "A user's changes keep their order", and an entry that is seen twice shows that by its version.
A cluster of v0.7.0 has once had an order (two regions moved to other disks). It is upgraded. Users count up, and the shard's leader is killed just after finish-upgrade.
--control leaves out the old order. --nokill leaves out the kill."""
from lib.folders import *
def prep(c):
    global new,old
    new,old=c.binary,build(c.dir,"0afbe02d"); c.binary=old
N=16
with site(prep,regions=("west","east"),shards=1) as c:
    ask=lambda *w:until_answered(lambda:c.conn("east-1")(*w),40,"void")
    ask("SET","a",1); time.sleep(1)
    if "--control" not in sys.argv:
        c.stop(*c.names()); c.disk.update({n:c.new_disk(n,c.disk[n]) for n in c.names()}); c.start(*c.names())
        need(c.confirm_move("west-1"),"void: move")
    ask("HS.FEED","CREATE","orders","MATCH","order:*","STREAMS",N)
    c.binary=new
    for n in c.names(): c.stop(n); c.start(n); need(c.ready(n),"void")
    need(c.healthy("west-1"),"void"); time.sleep(6)
    status=lambda n:json.loads(c.conn(n)("HS.ADMIN","STATUS"))
    if "-v" in sys.argv: say(status("west-1"))
    leaders=[n for n in c.regions["west"] if status(n)["cells"][0]["leads"]]
    say(leaders)
    done,acked=False,{}
    def write(u):
        k=c.conn(next(n for n in c.regions["west"] if n not in leaders))
        while not done:
            if isinstance(r:=k("INCR",f"order:{{west/u{u}}}"),int): acked[u]=r
            time.sleep(.2)
    ts=[threading.Thread(target=write,args=(u,)) for u in range(20)]
    for t in ts: t.start(); time.sleep(.01)
    time.sleep(2+int.from_bytes(os.urandom(1),"big")/256)
    say(c.run("east-1","finish-upgrade"))
    if "--nokill" not in sys.argv: c.kill(leaders[0])
    time.sleep(5); done=True
    for t in ts: t.join()
    time.sleep(4); got={}
    for s in range(N):
        for _,f in ask("XRANGE",f"feed:{{orders:{s}}}","-","+"):
            f=dict(zip(f[::2],f[1::2])); got.setdefault(f["key"],[]).append((int(f["value"]),int(f["version"])))
    bad={k:v for k,v in got.items() if [x for x,_ in v]!=list(range(1,int(ask("GET",k))+1))}
    say(len(bad),"of",len(got),"users are wrong",list(bad.items())[:2])
    need(not bad,"FAIL")
