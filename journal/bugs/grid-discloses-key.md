# A grid file could read the key file and publish it

- **Found by:** a model, as tester (planning 4).
- **Symptom:** A VRT named `elevation.tif` gave the key's bytes as elevations, at `/api/terrain` and in `generate`'s
  copy.
- **Cause:** GDAL opens whatever file a dataset names.
- **Fix:** The reader replaces `open` and `fopen`, and allows only the dataset's own files, a mosaic's tiles once they
  open as rasters, and PROJ's and GDAL's data. A key file is refused by its content, also under a sidecar's name.
  Rejected: a list of drivers breaks documented formats; a handler in GDAL's file layer misses HDF5 and SQLite, which
  open files themselves; Landlock is absent from many kernels.
- **Test:** `GridFile.ReadsRawCellsOnlyFromItsOwnFilesAndNeverFromAKey`;
  `Mosaic.ReadsTilesWithSidecarFilesFromAnotherDirectory` guards what must keep working.
- **Cost:** A header whose data file has another base name is refused.
- **Follow-up:** Another model found refused subdataset names, and that GDAL's cache beside an archive counted as a
  changed input. The names are parsed now, and the reader opens no stream for writing.
