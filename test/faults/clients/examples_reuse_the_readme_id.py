"""A newcomer runs the README's commands, and then the Python example of docs/using/clients.md, both as printed. They share the ONCE id o-7, but one
orders a teapot and the other a kettle, so the example dies. The Go and JavaScript ones send the same words.
Needs redis-py and redis-cli, and port 7100. --control leaves the README's checkout out."""
from lib.dev import *

with cluster("--memory", "128MiB") as c:
    readme = re.search(r"```sh\n(redis-cli -p 7100 INCRBY.*?)```", open("README.md").read(), re.S)[1]
    subprocess.run(readme.splitlines()[0] if "--control" in sys.argv else readme, shell=True, check=True, stdout=subprocess.DEVNULL)
    done = subprocess.run([sys.executable, "-c", re.search(r"```python\n(.*?)```", open("docs/using/clients.md").read(), re.S)[1]], capture_output=True, text=True)
    print("the example ended with:", (done.stdout + done.stderr).splitlines()[-1])
    sys.exit(done.returncode != 0)
