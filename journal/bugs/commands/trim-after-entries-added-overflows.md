# An approximate trim removed too much after `XSETID`

`XSETID key id ENTRIESADDED 9223372036854775807` and a few more `XADD`s make the count of entries ever added overflow. `MAXLEN ~` rounds its cut down by that count modulo 100, which was then negative. So the cut grew: `MAXLEN ~ 5` left none of 7 entries. Found by reading.

The remainder is now unsigned. Refusing large counts was the other option, but Valkey takes them, and so a dump may have one.

`TestTrimmingSurvivesAnOverflowOfEntriesAdded` fails without it.
