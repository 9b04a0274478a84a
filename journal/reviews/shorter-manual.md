# A newcomer's walk through the shorter manual

A model that had read no code followed the README and the users' pages from a fresh clone, after those had been halved. It did not run the README's test command, systemd, S3 or Kubernetes.

| Step | Result |
|---|---|
| `dev`, the checkout and its repeat, a region's loss | Worked as written. |
| Nine nodes and a gateway on loopback addresses, with TLS and users | Worked. |
| `[backup]` to a folder, one user's restore, and a whole restore into a second cluster | Worked, once `--key-file` was added. |
| A feed | Worked. |
| Pub/sub | Failed with `WRONGTYPE` after the feed's example, which had made a string of the same key. |
| Import, with and without `--follow`, and export | Worked. The example with `--tag` is refused after the plain one if any key stays untagged, and says why. |

These were mended:

- The examples of restoring chosen users leave out `--key-file`, though backups are encrypted by default. The page now says so at the top, and the error names the flag.
- The pub/sub example has a key of its own.
- `dev.md` used the tag `{us-west/u42}` without saying what the region in it does.
- `deploying.md` did not say where `hash-password` and `found` get their passwords.
- `monitoring.md` spoke of "those reads", whose row had been cut.
- An import's message on tags without keys could not be parsed at first reading.

The details had been cut out of the pages by a script. About 110 edits gave sentences their subjects back, or took out what the user's page already says. Two paragraphs ended in a colon before nothing, and two lists had lost their openings.

`TestTheManualsShellExamples` now runs each shell example that addresses `homestead dev`, and fails if the manual gains one that it does not run. It leaves out the transcripts, such as the feed's and pub/sub's.
