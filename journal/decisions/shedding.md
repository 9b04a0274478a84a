# When a connection sheds load

## The problem

On [twelve rented machines](../measurements/whole-load.md), most refusals said that the node was behind with the connection. They hit reads from memory as often as writes, while cores were idle. Retries then raised a node's requests from 80,000 a second to 110,000.

A connection that fell 500 ms behind began to shed. It then refused whatever was 50 ms old or found no seat at once, and each refusal kept it shedding for 500 ms more. Three things were wrong with that.

- An election or a stall takes 500 ms, and the requests behind it had over a second left.
- Machines that stall for 50 ms twice a second never stopped shedding.
- After 250 ms, reads from memory were refused too. But a plain read's key has been looked up by then, and its refusal takes the longer way through the server. So that saved nothing, and the client sent it again.

A leader's queue for the disk had the first fault too. It refused as soon as its oldest read had waited 100 ms, which one hiccup of a shared disk causes.

## The change

A connection now sheds from 900 ms behind, just before its requests would run out of their second. While it sheds, a request may wait for a seat until it is 100 ms old, and is refused unseen at 300 ms. Reads from memory are never shed. The disk's queue refuses only once it has been long for 700 ms, as CoDel does.

| Option | Verdict |
|---|---|
| A limit on age that shrinks while refusals go on | A connection's requests wait in one line. With a long limit, one full window makes those for every other shard as old. Not built. |
| Narrow the writes' windows when some connection is behind with reads | One client that pipes reads would shut all writers out. Not built. |
| **Later, with a gap between the two ages** | Under lasting overload, the first refusal comes 400 ms later, and a write that is let in may have waited 100 ms more. |

`test/faults/load/stalling_nodes.py` stops each of twelve nodes at random, for up to 600 ms, at 55,000 writes and 136,000 reads a second. In one run each, 24,031 attempts were refused for overload before, and none after.

## Longer turns for a connection that lags

Under a real flood of writes, a quarter of all reads were still refused, now for being a second old. Connections took turns of 200 µs. On a node that is short of processors a round took about 20 ms, so a pipeline with thousands of callers behind it got a hundredth of the time.

Live traffic now gets a tenth of its lag on top of each turn, up to 10 ms. A connection that has written gets 4 ms at most, and a batch or a pipe none. One run each, of twelve nodes on six shared cores, offered 382,000 reads and 178,000 writes a second for 9 s:

| | Reads refused | Median read, ms | Writes confirmed a second |
|---|--:|--:|--:|
| Equal turns | 836,631 | 1,018 | 72,000 |
| Up to 4 ms more for any that lags | 576,453 | 956 | 59,000 |
| **And 10 ms for one that only reads** | None | 237 | 82,000 |
| And clients get as much of a pass as the shards took | None | 249 | 69,000 |

The last is the commit "Give clients as much of a pass as the shards took". Where every connection both reads and writes, the second row applies: each sheds its own writes first, but has to parse them to do so.

## Four scripts at a time

With all of these changes, the scripts of `test/faults/load` ran four at a time on a host of 32 virtual cores, with eight each.

| Script | Result |
|---|---|
| `throttled_node.py`, `rolling_restart.py` | Passed three times of three |
| `region_returns.py`, `starved_node.py` | Passed twice of two |
| `stalling_nodes.py` | **312,393 attempts were refused** in one run, and none in the other. |
| `flood_on_many_shards.py` | **9,873 writes a second** in one run, where it asks for 10,900, and 20,020 in the other |
| `node_faults.py`, `twice_the_load.py` | No result. With the reference and `shop.json`, no rate that was tried passed without faults. `history.json` ran out of time. |

The two failures came in the same minute, and we have not found their cause.
