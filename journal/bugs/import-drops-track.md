# `import` dropped a whole track without a message

- **Found by:** a model, as tester (planning 11).
- **Symptom:** A person without a usable point was absent from the roster and the output.
- **Cause:** Empty recordings were erased with their list of changes.
- **Fix:** The output names each such track, with its changes.
- **Test:** `ImportFile.NamesEachTrackThatGetsNoRadio`.
