# `SCAN` was refused on an idle cluster after many keys expired

**Found by** a model, testing [the fix for scans](scans-missed-members.md) on real processes. No release had it.

**It showed** when 60,000 keys expired together, and a far region ran `SCAN 0 COUNT 10000`: several steps got `TRYAGAIN:`.

**Cause.** A step asks the home about each overdue key. Ten thousand calls overfilled their window, and one refusal fails the step.

**Fix.** A step ends after about 128 overdue keys, whatever its `COUNT`. With 512, steps still took 1.6 s while the home was deleting those keys, and some were refused.

**Cost.** A scan through many overdue keys takes more steps.

**Test.** `TestAStepOfScanHasFewOverdueKeysToAskAbout`.
