"""For scripts whose threads keep a cluster with TLS busy, and note what goes wrong."""
from lib.real import *

ENV = {**os.environ, "HOMESTEAD_PASSWORD": PASSWORD}
troubles = []


def launch(c, *words):
    auth = ["--ca-file", f"{c.dir}/homestead-config/ca.pem", "--user", "operator"]
    return subprocess.Popen([c.binary, *map(str, words), *auth], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=ENV)


def tool(c, *words):
    said = (process := launch(c, *words)).communicate()[0]
    if process.returncode:
        troubles.append(said)
    return said


def insist(c, name, *words):
    for _ in range(100):
        with contextlib.suppress(OSError, EOFError):
            if not isinstance(reply := c.conn(name)(*words), Error):
                return reply
        time.sleep(0.2)
    troubles.append(f"{name} never took {words[:3]}")
