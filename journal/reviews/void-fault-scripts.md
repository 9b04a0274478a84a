# Three fault scripts had stopped reaching their faults

A model found that by running them all. Two ended with "the trial is void", and one could not start. Their checks are unchanged.

## `copies/empty_learner_replaces_the_last_sound_copy.py`

It empties one region of two, and restarts the other's nodes. By the rules for folders, every shard then waits for an operator. That includes the directory's, so no move was planned and no learner was added.

The script now gives `vouch`, which is true there. One order was not enough: the shard under test still waited, and none of the 20,000 balances could be read. So it repeats the order once the absent node is back. The learner then does not take that node's place while it is away, and all the balances are served.

## `tables/switch_to_a_copy_drops_a_table.py`

It must flip a bit in a copy's table before the copy is whole. A copy now sends its files first and its keys last, and writes about thirty tiny tables on the way. The script slept 0.1 s at each, and looked at each only once, even if it was half written. It was void in one run of two.

It now sleeps only at the table that it wants, and looks again at one that is not whole. Its orders have long keys, so that the copy goes on after the balances. It then makes the flip in time, and passes. The changed script has not been run against a build that has [the bug](../bugs/erasure/erasure-drops-a-table.md).

## `storage/values_change_size.py`

It imported `dev` in place of `lib.dev`. It now runs, and checks some 350,000 answers.
