"""The manifests of `init --kubernetes` go through a real API server. Its pods are then imitated with namespaces: a read-only root that has
only the program, their user, their mounts, and a new IP address each time. A new pod for each node in turn must need no order, and lose nothing.
Needs root, and etcd, kube-apiserver and kubectl on the path. Unless $NEW is static (CGO_ENABLED=0), it builds a program that is."""
from lib.real import *
import base64, itertools, ssl

isolate("-m", "-n")
os.environ["CGO_ENABLED"] = "0"
if "NEW" in os.environ and subprocess.run(["ldd", os.environ["NEW"]], capture_output=True).returncode == 0:
    del os.environ["NEW"]
scratch, servers, pods, hosts, serial = tempfile.mkdtemp(), [], {}, {}, itertools.count(2)
binary = os.path.abspath(build(scratch))
os.chdir(scratch)


def sh(line, **options):
    done = subprocess.run(line, shell=True, capture_output=True, text=True, **options)
    need(done.returncode == 0, f"{line}: {done.stdout}{done.stderr}")
    return done.stdout


def until(what, line):
    for _ in range(120):
        if (done := subprocess.run(line, shell=True, capture_output=True, text=True)).returncode == 0:
            return
        time.sleep(0.5)
    need(False, f"{what}: {done.stdout}{done.stderr}{sh('tail -n 3 *.log')}")


def project_secrets():
    """As the kubelet does: in a new folder, to which one link is then switched."""
    for secret in json.loads(sh(f"{kubectl} get secrets -o json"))["items"]:
        os.makedirs(version := f"secrets/{secret['metadata']['name']}/..{next(serial)}")
        for name, content in secret["data"].items():
            with open(f"{version}/{name}", "wb") as f:
                f.write(base64.b64decode(content))
        links = "; ".join(f"ln -sfn ..data/{name} {name}" for name in secret["data"])
        sh(f"chgrp 65532 *; chmod 440 *; cd ..; ln -s {os.path.basename(version)} ..new; mv -T ..new ..data; {links}", cwd=version)


def start(name, stateful):
    spec, n = stateful["spec"]["template"]["spec"], next(serial)
    container, root, volumes = spec["containers"][0], f"{scratch}/root{n}", {v["name"]: v for v in spec["volumes"]}
    mounts = [f"mount --bind {binary} {root}/homestead", f"mount --bind hosts {root}/etc/hosts"]
    for m in container["volumeMounts"]:
        os.makedirs(at := root + m["mountPath"])
        if "emptyDir" in (volume := volumes.get(m["name"], {})):
            mounts.append(f"mount -t tmpfs none {at}")
        elif volume:
            mounts.append(f"mount --bind -o ro secrets/{volume['secret']['secretName']} {at}")
        else:
            mounts.append(f"install -d -g {spec['securityContext']['fsGroup']} -m 2775 {m['name']}-{name} && mount --bind {m['name']}-{name} {at}")
    hosts[f"{name}.{stateful['spec']['serviceName']}.homestead.svc.cluster.local"] = f"10.9.{n}.2"
    with open("hosts", "w") as f:
        f.writelines(f"{ip} {host}\n" for host, ip in hosts.items())
    env = " ".join(f"{e['name']}={e.get('value', name)}" for e in container["env"])
    user = "{runAsUser}:{runAsGroup}".format(**spec["securityContext"])
    pods[name] = subprocess.Popen(["unshare", "-mn", "sh", "-ec", f"""
        ip link add eth0 type veth peer pod{n} netns {os.getpid()}; ip link set lo up; ip link set eth0 up; ip addr add 10.9.{n}.2/24 dev eth0
        nsenter -t {os.getpid()} -n sh -c 'ip addr add 10.9.{n}.1/24 dev pod{n}; ip link set pod{n} up'; ip route add default via 10.9.{n}.1
        touch {root}/homestead {root}/etc/hosts; mount --bind -o ro {root} {root}; {"; ".join(mounts)}
        exec env -i GOMAXPROCS=2 {env} {shutil.which("chroot")} --userspec={user} {root} /homestead {" ".join(container["args"]).replace("$(POD_NAME)", name)}
    """], stderr=open(f"{name}.log", "a"))


def shop(password):
    host = "west-gateway-1.west-gateway.homestead.svc.cluster.local"
    conn = Conn(f"{hosts[host]}:7100")
    conn.sock = ssl.create_default_context(cafile="homestead-config/ca.pem").wrap_socket(conn.sock, server_hostname="west-gateway-clients.homestead.svc")
    conn.file = conn.sock.makefile("rb")
    need(conn("AUTH", "shop", password) == "OK", "the password was refused")
    return conn


kubectl = "kubectl --kubeconfig /dev/null --cache-dir cache -s https://127.0.0.1:6443 --insecure-skip-tls-verify --token test -n homestead"
apply = f"{kubectl} apply --server-side --validate=strict --warnings-as-errors -f"
order = f"HOMESTEAD_PASSWORD={PASSWORD} {binary} %s --addr eu-1.eu.homestead.svc.cluster.local:7100 --ca-file homestead-config/ca.pem --user operator"
try:
    sh("touch hosts; mount --bind hosts /etc/hosts; echo 1 > /proc/sys/net/ipv4/ip_forward; echo test,test,test > tokens; openssl genrsa -out account.key")
    for line in ("etcd --data-dir etcd --listen-peer-urls http://127.0.0.1:2380 --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379",
                 "kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir api --token-auth-file tokens --bind-address 127.0.0.1 --advertise-address 10.9.0.1"
                 " --service-account-issuer test --service-account-key-file account.key --service-account-signing-key-file account.key"):
        servers.append(subprocess.Popen(line.split(), stderr=open(f"{line[:4]}.log", "w")))
    until("the API server", f"{kubectl} create namespace homestead")
    sh(f"{kubectl} label namespace homestead pod-security.kubernetes.io/warn=restricted")
    hashed = sh(f"{binary} hash-password", input=PASSWORD).strip()
    text = 'shards = 3\nmemory = "128MiB"\n' + sh(f"{binary} init --example --kubernetes").replace("the output of: homestead hash-password", hashed)
    zoned = re.sub(r'(name = "\w+-(\d)",)', r'\1 zone = "z\2",', text).replace("cpu =", 'storage_class = "ssd-{zone}"\ncpu =')
    sh(f"cat > zoned.toml; {binary} init --kubernetes zoned.toml --out zoned && {apply} zoned --dry-run=server", input=zoned)
    sh(f"cat > cluster.toml; {binary} init --kubernetes cluster.toml && {apply} homestead-config", input=text)
    project_secrets()
    sets = json.loads(sh(f"{kubectl} get statefulsets -o json"))["items"]
    members = [(f"{s['metadata']['name']}-{s['spec']['ordinals']['start'] + i}", s) for s in sets for i in range(s["spec"]["replicas"])]
    for member in members:
        start(*member)
    until("the founding", order % "found")
    until("the start", order % "status")
    keys = [f"n{{{region}/{i}}}" for region in ("us-west", "us-east", "eu-west") for i in range(20)]
    # One at a time, and then one of each region at once, as when all regions are updated together.
    for count, turn in enumerate([[m] for m in members] + [[m for m in members if m[0][-1] == digit] for digit in "321"], 1):
        for name, _ in turn:
            pods[name].terminate()
        for name, stateful in turn:
            need(pods[name].wait(150) == 0, f"{name} did not stop cleanly")
            start(name, stateful)
        until(f"the new pod of {name}", f"{order % 'status'} && curl -fs --noproxy '*' west-gateway-1.west-gateway.homestead.svc.cluster.local:7102/servingz")
        need((got := shop(PASSWORD).pipeline([("INCR", k) for k in keys])) == [count] * len(keys), f"after the new pod of {name}: {got}")
    sh(f"cat > cluster.toml; {binary} init cluster.toml && {apply} homestead-config", input=text.replace(hashed, sh(f"{binary} hash-password", input="next").strip(), 1))
    project_secrets()
    time.sleep(5)
    shop("next")
    need(all(s["metadata"]["generation"] == 1 for s in json.loads(sh(f"{kubectl} get statefulsets -o json"))["items"]), "a new password would replace the pods")
    print(f"{count} turns of new pods needed no order and lost no write, and a new password needed no new pod")
finally:
    for process in (*servers, *pods.values()):
        process.kill()
        process.wait()
    shutil.rmtree(scratch, ignore_errors=True)
