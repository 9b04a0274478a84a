# Compressing an order

## Problem

Each of twelve copies compresses each version of each order. That was 19% of the CPU while `orders.json` was preloaded. [An earlier matcher of our own](saving.md#compression) had gained nothing, and we had put that down to branches.

The cost is in what the libraries do once for each call, which suits blocks of 64 KiB and not orders of 600 bytes. S2 clears a large table and fills it with the body's own positions. Huff0 counts the body's bytes and goes through all 256 counts, although it is told to reuse its table.

## Each change

`go test ./internal/lab/storebench -bench Orders`, on a busy AMD EPYC virtual machine. The CPU time includes writing the order.

| | JSON | Random letters |
|---|---|---|
| Both libraries' encoders | 4.0 to 4.7 µs; 241 B | 1.7 to 2.2 µs; 409 B |
| Search only the dictionary, in a table that never changes | 2.7 µs; 235 B | |
| And write Huffman's codes without counting | **1.6 to 1.8 µs; 235 B** | 0.9 to 1.2 µs; 409 B |

Shortest matches of five and seven bytes gave 237 B, against six's 235. A table twice as large saved one byte.

The stored format is the same, and the libraries still decode it, so earlier releases read these files. Huff0 does not show its codes, so they are found by having its decoder try every one. Tests compare the output with huff0's own, byte for byte. A body that is over 2 KiB, or that the dictionary shortens by less than a third, still goes to S2.

We had planned to write young orders uncompressed, and to compress only those that survive a collection. At 1.7 µs that would save little, and it would write 2.2 times the bytes of history.
