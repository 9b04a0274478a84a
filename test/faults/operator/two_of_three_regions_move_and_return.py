"""As two_regions_move_and_return.py, in a cluster that has only one other region."""
import os, runpy

runpy.run_path(os.path.join(os.path.dirname(__file__), "two_regions_move_and_return.py"), {"REGION_COUNT": 3})
