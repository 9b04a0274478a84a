# A file that was cut between two entries was taken as whole

**Found by** a model, which [cut each of a node's files at every byte](../operations/reloads-and-advice.md). A copy that stalled or broke between two users removed the later ones, and closed their connections. A cut before the last user's `moves = false` dropped that. The manual told operators to rename files into place.

**Cause.** TOML and PEM have no end, so such a file is one that someone could have meant.

**Fix.** `init` begins `homestead.toml` and `topology.toml` with a comment that announces a closing one. A file that has the first and lacks the second is refused, at a reload and at a start. Being comments, the two lines mean nothing to v0.7.0. Text may follow the closing one, so a line that is appended by hand still counts.

| Rejected | Why |
|---|---|
| A checksum, or a count of users | Every edit by hand would be refused. |
| Waiting until no process has the file open for writing | A copy that has broken off has closed it. |
| Taking only a file with a new inode | `cp` and most editors would never cause a reload. |

**Cost.** Whoever deletes the end of such a file by hand must keep its last line.

**What no program can do.** A file from elsewhere, such as an outside authority's bundle, has the same bytes whether its last entry was cut off or removed. It is checked if its author adds the two lines. So are the files of an earlier `init`, once that is run again.

**A copy that does not truncate first,** as with `scp` or `rsync --inplace`, passed the first fix. Halfway, the new start has the old closing line. At the end, a shorter file is followed by the old one's last users. So the two lines now share a tag, which `init` takes from the content, and a file may have no other closing line. Two edits by hand of one file have the same tag, so only the second case is found between those.

**Tests.** `TestNoCutOfAGeneratedFileIsTaken` and `TestNoMixtureOfTwoGeneratedFilesIsTaken`.
