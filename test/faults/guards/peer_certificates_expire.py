"""When members' certificates run out, something must say so, and the manual's renewals must work: all together after that, and one at a time before."""
from lib.dev import *


def openssl(folder, *words):
    subprocess.run(["openssl", *words], cwd=folder, check=True, capture_output=True)


def authority(folder):
    os.mkdir(folder)
    for name, text in ("index", ""), ("ca.cnf", (
        "[ca]\ndefault_ca=d\n[d]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\nunique_subject=no\ndefault_md=sha256\n"
        "certificate=ca.pem\nprivate_key=ca.key\npolicy=p\nx509_extensions=x\n[p]\ncommonName=supplied\n"
        "[x]\nsubjectAltName=DNS:peer.homestead,IP:127.0.0.1\nextendedKeyUsage=serverAuth,clientAuth\n"
    )):
        with open(os.path.join(folder, name), "w") as f:
            f.write(text)
    key = "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"
    openssl(folder, "req", "-x509", *key, "-subj", "/CN=trial", "-keyout", "ca.key", "-out", "ca.pem")
    openssl(folder, "req", *key, "-subj", "/CN=node", "-keyout", "key.pem", "-out", "request.pem")


def issue(folder, until):
    start, end = (time.strftime("%y%m%d%H%M%SZ", time.gmtime(t)) for t in (time.time() - 3600, until))
    openssl(folder, "ca", "-config", "ca.cnf", "-batch", "-notext", "-in", "request.pem", "-out", "new.pem", "-startdate", start, "-enddate", end)
    os.replace(os.path.join(folder, "new.pem"), os.path.join(folder, "cert.pem"))


def ready(node):
    host, port = node["http"].split(":")
    with contextlib.suppress(OSError), socket.create_connection((host, int(port)), timeout=2) as s:
        s.sendall(b"GET /readyz HTTP/1.0\r\n\r\n")
        return b" 200 " in s.recv(64)
    return False


with cluster("--port", "0") as c:
    pki = os.path.join(c.dir, "pki")
    authority(pki)
    expiry = time.time() + 15
    issue(pki, expiry)
    for node in c.nodes():
        with open(node["config"], "a") as f:
            f.write(f"[peer_tls]\ncert_file = '{pki}/cert.pem'\nkey_file = '{pki}/key.pem'\nca_file = '{pki}/ca.pem'\n")
    c.fault("kill", *REGIONS)
    c.fault("start", *REGIONS)
    until_answered(lambda: all(map(ready, c.nodes())) or Error(), 14, "the cluster did not start with TLS")
    time.sleep(max(0, expiry - time.time()) + 3)

    wrong = []
    if not all("its certificate for peers expires at" in open(node["log"]).read() for node in c.nodes()):
        wrong.append("not every log announced the certificates' end")
    status = subprocess.run([c.binary, "status", "--addr", c.nodes()[0]["addr"]], capture_output=True, text=True)
    if "certificate" not in status.stdout:
        wrong.append(f"status does not mention the expired certificates, and exits {status.returncode}")

    issue(pki, time.time() + 86400)
    c.fault("kill", *REGIONS)
    c.fault("start", *REGIONS)
    until_answered(lambda: all(map(ready, c.nodes())) or Error(), 15, "the cluster did not come back with new certificates")

    issue(pki, time.time() + 2 * 86400)
    start = time.monotonic()
    for node in c.nodes():  # one at a time, waiting for /readyz, as the manual says
        c.fault("kill", node["name"])
        c.fault("start", node["name"])
        deadline = time.monotonic() + 15
        while not ready(node) and time.monotonic() < deadline:
            time.sleep(0.1)
        if not ready(node):
            wrong.append(f"{node['name']} was not ready 15 s after its restart with a new certificate")
            break
    need(not wrong, "; ".join(wrong))
    print(f"renewed 12 expired certificates together, and then one at a time in {time.monotonic() - start:.0f} s")
