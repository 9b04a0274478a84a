# Two commands had unsafe defaults

**Found by** models that went through the manual's warnings.

| Command | What happened | Now |
|---|---|---|
| `backup create` without `--key-file` | Anyone who could read the bucket could read every user, although `[backup]` encrypts by default. | It needs `--key-file` or `--no-encrypt`. |
| `restore --replace` without `--at` | It took the latest moment. With a backup that runs all the time, that has the mistake, so the command undid nothing, and deleted the user's writes since. | It needs `--at`, which may be `latest`. |

| Considered | Why not |
|---|---|
| Make a key, and write it beside the command | An operator who did not notice would lose the key with the machine, and the backup with it. |
| Ask for the flag only at a new URL | A script would work for months, and fail when its URL changes. |
| Print a warning | The data is gone, or public, by the time that it is read. |

**The cost.** Scripts need one more flag.

**Tests.** `TestEncryptionAndTheMomentToReplaceWithMustBeChosen`, `guards/backup_by_command_is_in_the_clear.py` and `user/replace_takes_the_moment_of_the_mistake.py`.
