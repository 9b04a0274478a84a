# `moves = false` was ignored until an upgrade was finished

**Found** by a model, testing upgrades: `upgrade/moves_false_is_ignored.py`. A worker pulled all twelve homes to its region.

**Cause.** Format 5 has no room for the mark on a call. `HS.CLIENT NOMOVE` was refused for that reason, but the user's setting was not.

**Fix.** Such a user's reads and writes are refused in format 5, with the reason. Signing in and `HS.ADMIN` still work, so that the same user can finish the upgrade.

**Test.** `TestAUserWhoMayMoveNoHomeIsRefusedInFormat5`.
