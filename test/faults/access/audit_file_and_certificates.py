"""With `audit_file` and a clients' authority, an operator needs a certificate, an order that a crash follows is in the file
with that certificate's subject, and no order runs while the file's disk is full."""
from lib.real import *

with tempfile.TemporaryDirectory() as d:
    subprocess.run("openssl req -x509 -newkey ed25519 -nodes -subj /CN=olga -keyout key.pem -out olga.pem -addext extendedKeyUsage=clientAuth",
                   shell=True, cwd=d, check=True, capture_output=True)
    c = Real(os.path.abspath(build(d)), d, tls=True, regions=("west", "east"), shards=3,
             top=f'audit_file = "{d}/audit/{{name}}.log"\n[client_tls]\nca_file = "{d}/olga.pem"')
    shown, path = ("--cert-file", f"{d}/olga.pem", "--cert-key-file", f"{d}/key.pem"), f"{d}/audit/west-1.log"
    with contextlib.closing(c):
        c.init()
        c.start(*c.names())
        need(c.wait(lambda: c.run("west-1", "found", *shown)[0] == 0, 40), "the cluster could not be founded with a certificate")
        need(c.wait(lambda: c.run("west-1", "status", *shown)[0] == 0, 40), "status failed with a certificate")
        need(c.run("west-1", "drain")[0] != 0, "an order passed without a certificate")
        os.rename(path, path + ".1")
        os.symlink("/dev/full", path)
        need("audit file cannot be written" in c.run("west-1", "drain", *shown)[1], "an order passed without its record")
        need(c.run("west-1", "status", *shown)[0] == 0, "status failed for the file's sake")
        os.remove(path)
        need(c.run("west-1", "drain", *shown)[0] == 0, "no order passed once the file could be written")
        c.stop("west-1", sig=signal.SIGKILL)
    records = [json.loads(line) for line in open(path)]
print("events since the disk was full:", sorted({r["event"] for r in records}))
need(any(r["event"] == "lost" for r in records), "the file does not say that it lacks lines")
need(any((r.get("command"), r.get("outcome"), r.get("certificate")) == ("HS.ADMIN DRAIN", "started", "CN=olga") for r in records), "the order is not in the file")
