# A gpsd device without a fix was selected for good

- **Found by:** a model, as tester of the connectors.
- **Symptom:** The radio ignored its receiver, and `/health` named no device. `--gpsd-device` with a symbolic link
  matched nothing.
- **Cause:** Reports without a fix fixed the selection, and paths were compared as text.
- **Fix:** Only a fix does, paths are resolved, and the error for a missing fix lists the devices. A device without a
  fix still prevents the selection of another without a pulse, because it may be the own receiver at a cold start.
- **Test:** `GpsdDevicesTest.ADeviceWithoutAFixDoesNotExcludeALaterReceiver` and `TheConfiguredPathMayBeASymbolicLink`.
