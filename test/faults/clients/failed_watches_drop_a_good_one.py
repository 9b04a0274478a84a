"""A connection watches a balance, which then changes. Two further WATCHes fail with CROSSSLOT, and a fourth, in the balance's partition, succeeds.
EXEC must fail. --control leaves out the second failure."""
from lib.real import *

with real(regions=("west", "east")) as c:
    c.writable("west-1")
    own, other = c.conn("west-1"), c.conn("west-1")
    need([other("SET", "balance{west/a}", 500), own("WATCH", "balance{west/a}"), other("INCRBY", "balance{west/a}", 1000)] == ["OK", "OK", 1500], "the trial is void")
    second = [("WATCH", "x{west/c}", "x{west/d}")] * ("--control" not in sys.argv)
    print(*own.pipeline([("WATCH", "x{west/b}"), *second, ("WATCH", "cart{west/a}"), ("MULTI",), ("SET", "balance{west/a}", 400), ("EXEC",)]), sep="\n")
    print("the balance, which must be 1500:", balance := other("GET", "balance{west/a}"))
    sys.exit(balance != "1500")
