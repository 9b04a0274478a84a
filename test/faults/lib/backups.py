"""What this folder's scripts share."""
from lib.real import *
import datetime, urllib.request

control = "--control" in sys.argv
os.environ.update(AWS_ACCESS_KEY_ID="trial", AWS_SECRET_ACCESS_KEY="trial-secret", AWS_SESSION_TOKEN="")


def tool(c, *words, timeout=150):
    return subprocess.run([c.binary, *words], capture_output=True, text=True, timeout=timeout)


def said(done):
    """A command's exit code and last line."""
    lines = (done.stderr + done.stdout if done.returncode == 0 else done.stdout + done.stderr).strip().splitlines()
    return f"exit {done.returncode}: {lines[-1] if lines else ''}"


def ask(c, node, *words):
    return until_answered(lambda: c.conn(node)(*words), 30, "the trial is void: no answer")


def now():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


@contextlib.contextmanager
def s3(port=15000):
    """A SeaweedFS on loopback with an empty bucket. Gives its process and a backup's URL."""
    with tempfile.TemporaryDirectory() as folder:
        actions = ["Admin", "Read", "List", "Write"]
        with open(f"{folder}/s3.json", "w") as f:
            json.dump({"identities": [{"name": "trial", "credentials": [{"accessKey": "trial", "secretKey": "trial-secret"}], "actions": actions},
                                      {"name": "anonymous", "actions": actions}]}, f)
        words = ["server", f"-dir={folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", f"-s3.config={folder}/s3.json", "-s3.port.iceberg=0",
                 "-master.telemetry=false", "-master.raftHashicorp", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0"]
        words += [f"-s3.localSocket={folder}/s3.sock"]
        own = 28000 + 8 * (os.getpid() % 500)  # as it names sockets in /tmp by these ports, and other scripts share that folder
        for i, part in enumerate(["s3", "master", "volume", "filer"]):
            words += [f"-{part}.port={own + 2 * i if i else port}", f"-{part}.port.grpc={own + 2 * i + 1}"]
        server = subprocess.Popen([os.environ["SEAWEEDFS_SERVER"], *words], cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        put = lambda path, data: urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            urllib.request.Request(f"http://127.0.0.1:{port}/{path}", data, {"Content-Type": "application/octet-stream"}, method="PUT"), timeout=10).status

        def ready():
            with contextlib.suppress(OSError):
                put("backups", b"")
            return put("backups/ready", b"yes")
        try:
            until_answered(ready, 90, "the trial is void: SeaweedFS does not serve")
            yield server, f"s3://backups/trial?endpoint=http://127.0.0.1:{port}&region=us-east-1"
        finally:
            server.kill()
            server.wait()
