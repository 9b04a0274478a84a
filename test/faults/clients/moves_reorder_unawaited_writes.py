"""ioredis's cluster client keeps writing, and awaits nothing, while leads move to and fro. No write may be out of order.
lib/moves.py has the options. Needs ioredis in NODE_PATH."""
from lib.moves import *

sys.exit(amid_moves(__file__)["wrong"] > 0)
