"""Callers share ioredis's cluster client, and each watches a key of its own, while leads keep moving. No transaction may commit after a rival's write.
lib/moves.py has the options. Needs ioredis in NODE_PATH."""
from lib.moves import *

sys.exit(amid_moves(__file__)["wrong"] > 0)
