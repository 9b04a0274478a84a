"""A clients' certificate must be announced before it ends, and served once renewed by the manual's steps. --check must refuse an expired one."""
import ssl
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
    pki, node = os.path.join(c.dir, "pki"), c.nodes()[0]
    authority(pki)
    expiry = time.time() + 8
    issue(pki, expiry)
    with open(node["config"], "a") as f:
        f.write(f"[client_tls]\ncert_file = '{pki}/cert.pem'\nkey_file = '{pki}/key.pem'\n")
    c.fault("kill", node["name"])
    c.fault("start", node["name"])

    def handshake():
        host, port = node["addr"].split(":")
        try:
            ssl.create_default_context(cafile=f"{pki}/ca.pem").wrap_socket(socket.create_connection((host, int(port))), server_hostname=host).close()
        except OSError as error:
            return Error(error)
        return "OK"

    until_answered(handshake, 5, "the first certificate was not served")
    wrong = []
    if "its certificate for clients expires at" not in open(node["log"]).read():
        wrong.append("the log does not announce its end")
    issue(pki, time.time() + 86400)
    time.sleep(max(0, expiry - time.time()) + 15)
    c.fault("kill", node["name"])
    c.fault("start", node["name"])
    until_answered(lambda: ready(node) or Error(), 15, "it was not ready after its restart")
    if (reply := handshake()) != "OK":
        wrong.append(f"renewed and restarted, yet clients get {reply!r}")
    issue(pki, time.time() - 60)
    if subprocess.run([c.binary, "node", "--config", node["config"], "--check"], capture_output=True).returncode == 0:
        wrong.append("--check passes an expired certificate")
    need(not wrong, "; ".join(wrong))
    print("its end was announced, and a renewed certificate was served after one restart")
