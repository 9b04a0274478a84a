# Bug: `import --homes` passed over rows without saying so

**Found by** a model, testing imports.

**The problem.** A row whose tag had no imported key set no home. The check named the tags that the source lacked at that time, as their keys might yet come. Nothing said which never did, or had all their keys left out.

**Fix.** After moving the homes, the import counts the rows that it passed over, and names some. It cannot set their homes: a partition without keys keeps no header, and one with only other clients' keys is not the import's to move.

**Test.** `TestAnImportTouchesOnlyItsOwn`.
