# The scrub read no log

**Found by** a model, reading what the manual admits. Damage to a log was found only by a read or a start. On a quiet node that can be months later, when the other members' copies are gone too.

**Fix.** A node reads back all that it has synced, at a megabyte a second, and rests for a minute between passes. On damage it [starts again](exit-on-damaged-log.md), which mends it. Segments up to the last damage that a start has found are left out, or it would start again for ever.

**Cost.** That megabyte a second.

**Test.** `TestTheScrubFindsDamageInEveryRecord`.
