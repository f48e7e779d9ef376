# Landlock denied unedited originals

An independent tester (a model) found four regressions of [covering the originals](pinned-files-in-the-sandbox.md), all under Landlock and without any edit.

- `configparser` skipped a pinned file that it opened by its absolute path, and 20 of 20 saved results had the default. An unpinned `.yard.ini` did the same.
- With `directory` below `/tmp`, temporary files were unreadable, and an empty result was saved.
- SQLite could not open its journal beside the original script.
- A failing job reran without limit, because another program replaced a file beside that script every second.

**Cause.** Every original was denied. Landlock can only allow, so each directory above a denied path needs a rule for each entry, and later entries have none.
The check for [replaced entries](outdated-landlock-rules.md) then made every error transient.

**Fix.** Before a process starts, the node compares the originals with the copies, and denies only those that differ (`sandbox/unedited_originals.rs`). It caches
each comparison by inode and `ctime`, and checks those before and after each request. A change replaces the worker and discards its overlapping results. The next
process is denied that file, so a function that writes to one of its originals reruns once.

- An original that changes under three successive processes of a version stays denied. Without that bound, recreating the originals 40 times a second left
  38 of 1,200 requests answered, for functions that use only relative paths. With it, 1,164 were (`an_original_that_is_rewritten_during_every_run_discards_three_results`).
- Above the copy, only `.env` is denied.
- If a denied original is below the temporary directory, `TMPDIR` moves into the function's home.
- A replaced entry outside `/etc` makes a request's error transient once on each node. That also bounds the reruns if the entry is beside the node's data.

| Option | Verdict |
|---|---|
| Deny nothing, as 0.7.0 did | A rolled-back version runs the new code. |
| Deny all originals after the first edit | An edited module would hide an unedited settings file. Not built. |
| inotify instead of `stat` | A user has 128 instances, and it misses writes by other hosts and through other hard links. Not built. |
| Count the replaced entry as a crash, to bound the reruns | The caller would get `attempts-exhausted` instead of the function's error. Not built. |
| **Deny what differs, and check the rest** | Chosen |

**Cost.** One `stat` for each readable original in each of a request's checks, on the node's event loop. It was not measured. A version has at most 1,000 such paths, and
the rest are denied as before. An edit repeats the running requests even of a function that uses only relative paths.

**What remains.** A denied original still fails silently in `configparser`, and new files beside it are still unreadable. Both are known issues.

**Tests.** `an_unedited_original_is_readable_beside_an_edited_one_under_landlock`, `a_new_file_beside_unedited_originals_is_readable_under_landlock`,
`temporary_files_work_above_an_edited_original_under_landlock`, `an_edit_during_a_request_discards_its_result_under_landlock` and
`a_replacement_during_every_run_makes_only_the_first_error_transient`.

**What failed: ignoring a change of `ctime` alone.** Another tester's program ran `chmod +x` on its original in every run, and its job ran 5 times in 20 s. A fix compared
such a file again, and accepted equal bytes. A third tester then edited a file during a run and restored it with `cp -p`, and the wrong result was saved. Nothing tells that
from a `chmod`, so the fix was reverted (`an_edit_that_is_undone_during_the_run_gives_no_result_under_landlock`).
