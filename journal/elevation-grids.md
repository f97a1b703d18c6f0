# Elevation grids through GDAL

## Problem

The parser took any ESRI ASCII grid for meters east and north. Grid north is not true north, so a UTM
peak 5 km from the origin was 111 m off, and other projections over 1 km. Feet were read as meters.

## Choice

`ridgeline radio` is the same executable as the simulator. A process that links GDAL and reads the
Jacksboro grid peaks at 48 MiB, three times a whole radio. `dlopen` would keep it out only of radios
without terrain. So GDAL is in a separate program, which returns the grid through a pipe.

| Input | Time | Reader's peak |
|---|---|---|
| Jacksboro, 400 by 423 cells of ASCII | 0.13 s | 48 MiB |
| GeoTIFF of 10,812 by 10,812 cells, cropped to 20 by 14 km | 0.6 s | 134 MiB |
| The same, whole, for a radio's map | 2.6 s | 575 MiB |
| The same, with GDAL's block cache limited to 32 MiB | 3.1 s | 145 MiB |

Each radio of a cluster runs the reader once per boot. With 400 radios on Jacksboro, a radio's peak
was 14.6 MiB, against 15.4 MiB with the old parser.

The resampled cells are rectangular and anchored on the source cell nearest to the origin. Square cells
would have forced a resampling of `dx`/`dy` grids, and anchoring on the cropped extent would have made
elevations depend on the tracks.

## What GDAL does not do

- Its ASCII driver finds the first cell by a heuristic and does not validate cells, whereas the old parser
  named the line of a bad one. A token check therefore remains in front of it.
- A `.prj` that it cannot parse looks like no coordinate system, which would silently mean local meters.
- A rotated grid's bounding box has corners without terrain, which the filling of voids would have
  invented. The reader warps the outline too, and tracks are checked against that.

## Grids that state nothing

An ASCII grid without a `.prj` stays in local meters, and is refused if its
coordinates look projected. Guessing the UTM zone from `[origin]` was rejected: zone, datum and
projection are all ambiguous.
