# Layers under the commands

One package had the Redis commands, the stored layout, and what runs at a home for feeds, sends and restores: 14,000 lines besides its tests, all reaching into one `Runner`. It changed in 58 commits of one release, and backups imported all of it to tell whose a key was.

| Option | Verdict |
|---|---|
| Leave the `Runner`, and give three new packages an interface to it | Sends alone needed 18 methods. A feed's stream edits a stream's rows, so most of feeds would have stayed. |
| Put the three above the commands, and have them register their handlers | A program that forgot an import would lack commands. |
| **Take the transaction and the values out underneath** | `layout`, then `engine`, then `feeds`, `sends` and `restores`, and `command` on top. Only a delivery calls upwards, by two functions. |

A program that resolved every name made the move, after a few functions had been parted by hand from their replies. The cost is a wide boundary: `engine` and `layout` export about 350 names that were private, as every command uses some. The tests stay in `command`, since they all run whole programs.

Speed is the same. The least of 30 alternating runs of `BenchmarkShop` was 3,804 ns before and 3,742 after for a checkout, and 423 and 429 for a balance. The other six cases were within 5% either way.
