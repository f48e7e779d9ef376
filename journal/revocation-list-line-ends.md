# `revoke --names-file` revoked only the first name

**Found by** an independent tester (a model). With a tokens.csv that had CR line ends, the command exited 0, and 19 of 20 tokens still worked.

**Cause.** The file was one line, and everything after its first token's start counted as that token.

**Fix.** CR ends a line. A line with a second token, as from two files that were joined without a newline, is an error. It costs nothing.

**Test.** `a_file_of_tokens_loses_no_name` failed before the fix.
