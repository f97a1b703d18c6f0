# Outputs replaced links, FIFOs and device nodes

- **Found by:** A model, as tester (operator 10).
- **Symptom:** `simulate --html` and `compare --report` left a regular file at such a path, and the path check
  removed a dangling link.
- **Cause:** A temporary file was renamed over any path. Its fixed name, `PATH.partial`, could also replace a
  file of the user.
- **Fix:** `OutputTransaction` follows links, writes to other file types directly, keeps the permissions and
  uses a random temporary name. The path check no longer opens an existing file, which ended the input of a
  FIFO's reader.
- **Test:** `test_output_follows_a_symbolic_link` and `test_output_reaches_the_reader_of_a_fifo` in
  tests/cli/test_outputs.py. No test uses a device node.
