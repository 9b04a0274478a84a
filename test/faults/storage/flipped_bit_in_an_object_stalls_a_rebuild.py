"""One bit of one object of history is flipped, and the leader's disk is lost. The successor should notice the damage at once, as it did before
objects were encrypted. It creeps up to the place with a failed read of 1 MiB for each step, so the rebuild times out and starts again.
The bucket is a small S3 mock that answers in 30 ms. --control flips nothing. --digest sends HS.ADMIN DIGEST, and loses no disk.
A bit is flipped for each follower, as either may take over. --one flips only one."""
from lib.real import *
import glob, http.server, urllib.parse

OBJECTS, GETS = {}, [0, 0]


class S3(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def answer(self, code, body=b"", **headers):
        time.sleep(.03)
        self.send_response(code)
        for name, value in {"Content-Length": len(body), "ETag": '"0"', "Last-Modified": self.date_time_string(), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def name(self):
        return urllib.parse.unquote(self.path.split("?")[0]).removeprefix("/history/")

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if "STREAMING" in self.headers.get("X-Amz-Content-Sha256", ""):
            parts, at = [], 0
            while size := int(body[at:(end := body.index(b"\r\n", at))].split(b";")[0], 16):
                parts.append(body[end + 2:end + 2 + size])
                at = end + 4 + size
            body = b"".join(parts)
        OBJECTS[self.name()] = bytearray(body)
        self.answer(200)

    def do_DELETE(self):
        OBJECTS.pop(self.name(), None)
        self.answer(204)

    def do_GET(self):
        if "list-type" in (query := dict(urllib.parse.parse_qsl(urllib.parse.urlparse(self.path).query))):
            prefix = query.get("prefix", "")
            found = {n: len(o) for n, o in list(OBJECTS.items()) if n.startswith(prefix)}
            folders = {prefix + n[len(prefix):].split("/")[0] + "/" for n in found if "/" in n[len(prefix):]}
            text = "".join(f"<Contents><Key>{n}</Key><Size>{size}</Size></Contents>" for n, size in sorted(found.items()) if "/" not in n[len(prefix):])
            text += "".join(f"<CommonPrefixes><Prefix>{f}</Prefix></CommonPrefixes>" for f in sorted(folders))
            return self.answer(200, f"<ListBucketResult>{text}</ListBucketResult>".encode())
        if (data := OBJECTS.get(self.name())) is None:
            return self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        if not self.headers["Range"]:
            return self.answer(200, data)
        first, last = map(int, self.headers["Range"][6:].split("-"))
        GETS[0], GETS[1] = GETS[0] + 1, GETS[1] + last + 1 - first
        self.answer(206, data[first:last + 1], **{"Content-Range": f"bytes {first}-{last}/{len(data)}"})


class WithBucket(Real):
    def start(self, *names):
        for n in names:
            if "history_bucket" not in (text := open(path := f"{self.dir}/homestead-config/{n}/homestead.toml").read()):
                open(path, "w").write(f'history_bucket = "s3://history?endpoint=http://127.0.0.1:{server.server_port}&region=us-east-1"\n{text}')
        super().start(*names)


os.environ.update(AWS_ACCESS_KEY_ID="mock", AWS_SECRET_ACCESS_KEY="mock")
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), S3)
server.handle_error = lambda *_: None
threading.Thread(target=server.serve_forever, daemon=True).start()
signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
c = WithBucket(build(scratch := tempfile.mkdtemp()), scratch, regions=("west", "east"), shards=1, top='kept_log = "32MiB"')
stubs = lambda n: len(glob.glob(f"{c.data(n)}/store/*/*.remote"))
damaged = lambda n: "damaged" in open(f"{c.dir}/{n}.log").read()
try:
    c.init(), c.start(*c.names()), c.found()
    need(c.healthy("west-1"), "the trial is void: the cluster did not start")
    c.conn("west-1").load((("SET", f"order:{{west/u{i % 500}}}:{i}", noise(500)) for i in range(160_000)), batch=1000)
    need(c.wait(lambda: sorted(map(stubs, c.regions["east"]))[1] >= 2, 90), "the trial is void: nothing reached the bucket")
    c.conn("west-1").load((("SET", "pad{west/p}", noise(200_000), "EX", 999) for _ in range(1500)), batch=20)  # so that the log cannot rebuild a node
    time.sleep(15)
    whole, *followers = sorted(c.regions["east"], key=stubs)
    followers.sort(key=lambda n: -sum(map(os.path.getsize, glob.glob(f"{c.data(n)}/store/*/*.remote"))))
    for n in () if "--control" in sys.argv else followers[:1] if "--one" in sys.argv else followers:
        largest = max((o for name, o in list(OBJECTS.items()) if f"/{n}/" in name), key=len)
        largest[1_000_000] ^= 1
        print(f"flipped a bit in an object of {len(largest)} bytes of {n}")
    began, GETS[:] = time.monotonic(), (0, 0)
    cost = lambda: f"after {time.monotonic() - began:.0f} s, {GETS[0]} requests and {GETS[1] >> 20} MiB"
    if "--digest" not in sys.argv:
        c.stop(whole, sig=signal.SIGKILL), shutil.rmtree(c.data(whole)), c.start(whole)
        took = c.ready(whole, 150)
        print(f"{whole} is {'ready' if took else 'NOT ready'}", cost())
        print(open(f"{c.dir}/{whole}.log").read().count("has lost its source"), "restarts; damage is logged by", list(filter(damaged, followers)))
        if not took:
            print(c.run("west-1", "status")[1])
        need(took and took < 30, "FAIL: the rebuild stood still")
    else:
        k = c.conn(followers[0])
        k.sock.settimeout(90)
        try:
            reply = k("HS.ADMIN", "DIGEST")
        except TimeoutError:
            reply = "no answer"
        print("DIGEST:", reply, cost(), flush=True)
        took = time.monotonic() - began
        if "--control" not in sys.argv:
            print("the node has", "noticed" if c.wait(lambda: damaged(followers[0]), 20) else "NOT noticed", "the damage", cost(), "; status exits with", c.run("west-1", "status")[0])
        need(took < 20, "FAIL: DIGEST does not find the damage in time")
finally:
    c.close()
    shutil.rmtree(scratch, ignore_errors=True)
