"""Each region's nodes stall for 2, 5 and 20% of the time, with four leads each. After 20 s of load, the noisiest must have none.
The cores must be quiet, as no lead goes to a machine that is 75% taken."""
import urllib.request
from lib.load import *

seen = {}


def look(at):
    at(20)
    for n in c.nodes():
        with urllib.request.urlopen(f"http://{n['http']}/metrics", timeout=5) as page:
            text = page.read().decode()
        seen[n["name"]] = {name: float(re.search(rf"(?m)^homestead_{name} (\S+)", text)[1]) for name in ("cells_led", "handovers_total", "stalled")}


with loaded(workload="noisy", cores=len(CORES), phases=[{"seconds": 28}]) as (c, bench):
    bench(8000 * len(CORES), look)
print(*seen.items(), sep="\n")
need(all(m["cells_led"] == 0 for name, m in seen.items() if name.endswith("-3")), "a noisy node still leads")
