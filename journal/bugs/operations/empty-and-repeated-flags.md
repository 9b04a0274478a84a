# An empty flag meant its default, and a second replaced the first

**Found by** a model, following the manual, with `test/faults/user/empty_at_restores_the_latest.py` and `second_match_drops_the_first.py`.

**The problem.** `restore --at "$WHEN" --replace`, with the variable unset, restored the very mistake that it was to undo. A second `--match` dropped the first. Both exited with 0. In the same way, an empty `--key-file` made a backup that was not encrypted, and an empty `--ca-file` turned TLS off.

**The cause.** That is how the library parses flags.

**The fix.** One wrapper around every flag of every command refuses an empty value, and a second that differs unless the flag is a list. Only `--partition` may be empty, as the empty key has that tag.

**The cost.** A script that overrides a flag by repeating it, or passes an empty one, has to change.

**Test.** `TestNoFlagIsEmptyOrReplacedInSilence`.
