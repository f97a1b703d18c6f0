# `[incident]` silently used only a spot fire as the perimeter

- **Found by:** A model, as tester.
- **Symptom:** All crews headed for a polygon of 100 m, without a warning, if the main perimeter was a line, or was in a subfolder of the
  KML folder that `perimeter_name` names.
- **Cause:** The warning listed the names after the lines had been removed. GDAL makes each KML folder a layer of its own.
- **Fix:** A folder includes its subfolders; the nesting is read from the KML document. Polygons still precede lines, which are often roads
  or dozer lines, and the warning names the lines.
- **Test:** `WarnsOfALineThatAPolygonDisplaces` and `AKmlFolderIncludesItsSubfolders` in `IncidentFiles`.
- **Cost:** A KML file is parsed twice. Folders of documents that a KMZ file only links to are not nested.
- **Follow-up:** Another model found that a folder with the name of the perimeter's polygon then added the whole incident. A feature with the name now
  precedes subfolders, and several layers cause the warning. A root folder and UTF-16 work too, and a warning names further folders with the
  name (`ANamedFeaturePrecedesTheSubfoldersOfAFolderWithItsName`).
- **Cost of subfolders:** A file whose selection grows gets another derived origin, and a radio with state then refuses to start until `[origin]` has the earlier value.
