# Waiters with different keys were served out of order

**Found by** a model, testing clients.

**It showed as** `BLPOP normal` getting a job ahead of an earlier `BLPOP urgent normal`, in about half of 30 trials.

**Cause.** There was a line for each exact condition, and lines raced. Another order of keys, or another `COUNT`, did the same.

**Fix.** A waiter stands in a line for each of its keys. A line calls as many as the key's elements serve, by their counts.

**Cost.** A node keeps one read in progress for each key that is waited for, up to 128 for a command. Keys beyond those share a line.

**Tests.** `TestClientsThatShareAKeyAreServedInTurn` and `clients/waiters_are_served_out_of_order.py`.
