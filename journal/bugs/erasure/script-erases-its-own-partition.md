# A script that named another partition erased its own

`redis.call('hs.erase', '{other}')` deleted every key of the partition that the script ran in, and `HS.SCAN` listed them. Found by reading.

For a plain command, `MULTI` and `HS.DO`, the server checks that all keys are in the call's partition. A script's keys are only checked when they are opened. These two commands never open theirs: it only names the partition, and they then work on the program's own.

The script's host now checks the key of each of Homestead's own commands, and the script gets `CROSSSLOT` and writes nothing. Checking every command's keys there was the other option. It would have turned `XINFO HELP` and a malformed `XREAD`, whose first word stands in for a key, into that same error.

`TestAScriptNamesOnlyItsOwnPartition` fails without it.
