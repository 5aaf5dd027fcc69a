# Keeping keys in use and users' files

## Retiring a token key

`keys retire` removed any key but the issuing one. With 20 players on tokens of that key, it succeeded, and the players
of an edge that then died could not recover, since every recovery is a handshake. Separately, `keys rotate` as root left
a `token_keys.toml` that the packaged edges could not read.

Tokens are stateless and the game's backend issues them, so no node knows all of them. The options:

| Evidence | Misses | Used |
| --- | --- | --- |
| Each edge counts live instances per key | A player in a tunnel, or whose edge has just died | No |
| Each edge keeps, per key, the authenticated token that expires last | Tokens that no client has presented yet; an edge's restart | Yes. It includes every live session with an unexpired token, at one comparison per handshake |
| The key file's modification time bounds when the key stopped issuing | Every later change restarts the wait | Only for a key without the next field |
| The key file records `issuing_end_unix_s`, and the operator states the longest lifetime | A lifetime above the stated one, if no edge saw such a token | Yes, with a default of one day |

An edge that does not reply counts as a use. `--force` skips all checks. A rewrite copies the owner, group and mode to
the temporary file before the rename, and fails without a change if it may not. It holds a lock on the directory, since
two concurrent rotations could lose a key.

## Generated files

`scenario generate`, `cluster up` and `determinism --output` replaced existing files, and `scripts/demo.sh` deleted its
output directory.

- Refusing every existing file would break the documented commands that generate into one directory repeatedly.
- Accepting only identical content breaks those that change an option between two runs.
- The generator therefore records its files' digests, and replaces a file that has the recorded or the new digest. The
  second rule accepts an earlier release's output, which has no manifest. It stages all files first, so a refusal
  changes none.

`determinism --output` accepts only a file with the same checksums: one with others is unedited too, but may be the only
record of another build. `keys generate` and `benchmark logic` already created only new files.
