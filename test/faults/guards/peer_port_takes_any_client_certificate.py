"""configuration.md: a peer's certificate "must be issued directly by an authority in ca_file, name peer.homestead, and be
good for both servers and clients". One that is none of these must be refused at the peers' port.

The cluster uses an authority of its own. A certificate for a laptop, for clients only, comes from an intermediate of that.
It dials a node and greets it as a gateway. The control's certificate is from another authority. Needs openssl.
"""
from lib.real import *
import ssl, struct


def issue(folder, name, issuer, *extensions):
    signer = ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
    subprocess.run(["openssl", "req", "-x509", "-config", "/dev/null", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", f"/CN={name}",
                    "-keyout", f"{name}.key", "-out", f"{name}.pem", *signer, *[w for e in extensions for w in ("-addext", e)]], cwd=folder, check=True, capture_output=True)


def number(n):
    return bytes([n & 127 | 128]) + number(n >> 7) if n > 127 else bytes([n])


with real(tls=True, regions=("west", "east"), shards=1) as c:
    d, AUTHORITY = c.dir, ("basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign")
    issue(d, "own", None, *AUTHORITY)
    issue(d, "other", None, *AUTHORITY)
    issue(d, "member", "own", "subjectAltName=DNS:peer.homestead", "extendedKeyUsage=serverAuth,clientAuth")
    issue(d, "office", "other" if "--control" in sys.argv else "own", *AUTHORITY)
    issue(d, "laptop", "office", "subjectAltName=DNS:laptop.example", "extendedKeyUsage=clientAuth")
    open(f"{d}/chain.pem", "w").write(open(f"{d}/laptop.pem").read() + open(f"{d}/office.pem").read())
    c.stop(*c.names())
    for n in c.names():
        path = f"{d}/homestead-config/{n}/homestead.toml"
        text = re.sub(r"\[peer_tls\]\n(\w+ = .*\n)+", f"[peer_tls]\ncert_file = '{d}/member.pem'\nkey_file = '{d}/member.key'\nca_file = '{d}/own.pem'\n", open(path).read())
        open(path, "w").write(text)
    c.start(*c.names())
    need(c.healthy("west-1"), "the cluster did not start on its own authority")

    cluster_id = re.search(r"Cluster (\w+)", c.run("west-1", "status")[1])[1].encode()
    # The cluster, from a gateway, to node 1, and then region, class and all else zero but the incarnation.
    body = number(len(cluster_id)) + cluster_id + number(1 << 25) + number(1) + bytes([0, 0, 1]) + bytes(12)
    context = ssl.create_default_context(cafile=f"{d}/own.pem")
    context.load_cert_chain(f"{d}/chain.pem", f"{d}/laptop.key")
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", c.port("west-1") + 1), 5), server_hostname="peer.homestead") as s:
            s.sendall(b"HSTD" + struct.pack(">HH", 4, len(body)) + body)
            answer = s.recv(4096)
    except OSError as error:
        answer = repr(error).encode()
    admitted = answer.startswith(b"HSTD") and answer[9:].startswith(cluster_id)  # a refusal names no cluster
    figure = "the laptop was greeted as a member" if admitted else f"the laptop was refused: {answer[:120]}"
    need(not admitted, figure)
    print(figure)
