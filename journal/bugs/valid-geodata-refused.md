# Three valid inputs were refused, and one name made invalid TOML

- **Found by:** A model, as tester.
- **Symptom, cause and fix:** The table. **Cost:** None.

| input | cause | fix | test |
|---|---|---|---|
| A symbolic link to a GeoPackage | SQLite opens the target, which the reader's file filter refused | The target of a named GeoPackage is allowed | `FollowsASymbolicLinkToAGeoPackage` |
| A TIFF with a `.tfw` and a `.prj` | GDAL's driver does not read the `.prj` | The reader parses it | `ATiffWithoutACoordinateSystemHasThatOfItsProjectionFile` |
| USNG with a space after the zone | The pattern had none | It has | `AllNotationsGiveTheSamePosition` |
| A DEL character in a repeater's name | `generate` wrote it unescaped | It is escaped | `WrittenScenarioKeepsADeleteCharacterInAName` |
