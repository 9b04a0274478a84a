"""A region returns with its disks after 50 s, at about 60% of what six cores carry. Nothing may be refused."""
from lib.load import *

with loaded(phases=[{"seconds": 64}], faults=[{"at_s": 1, "do": "kill_region", "target": "us-west", "for_s": 50}]) as (_, bench):
    refused = bench(140000).refused()
need(refused == 0, f"{refused} requests were refused")
