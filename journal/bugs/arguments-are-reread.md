# The command line read some words as others

Found by a model that tested the clients and had written none of them.

**How it showed.** With an unset variable, `take --id="$ID" --dry-run` cut for real, `--override="$X"` went through a lock, and `restore --confirm="$X"` restored. `lock '[pgm]'` locked `pgm`. All exited with 0.

**Cause.** CLI11 reads `--id=` as `--id`, and takes the next word whatever it is. An empty flag is true, and `[a]` is a list. The earlier check for empty values ran after all that, and only for client commands.

**Fix.** `run_command_line` goes through the words first, for every command, and hands CLI11 forms that it can read in only one way. Reading CLI11's parser gave more of the kind: `--id $ID --dry-run` unquoted, `--url ,`, `--frame 010` as octal, `--in nan`, `++`, `restart --all=false` restarting all, and `up --credentials ""`. An empty `FABRIC_URL` fell through to `FABRIC_DIR`, and `export` and `status --check` passed over a mistyped name.

**Cost.** A value that begins with `--` needs `=`. Numbers are decimal only.

**Tests.** `cli.AsTyped`.
