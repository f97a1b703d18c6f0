# An incident from a perimeter, points and a crew table

**Problem.** A communications leader has GIS files and an assignment list, not tracks, and the synthetic layouts do not fit a real fire.

**Choice.** An `[incident]` table is a third source of movement. It builds the generator's units from the crew table and reuses
their motion, so there is no second movement model. Vector files are read by the same separate program as elevation grids,
which keeps GDAL out of the radio's process. It returns plain vertices in WGS 84; selection and projection stay in the scenario library.

| Option | Why not |
|---|---|
| A command that converts the files to tracks once | A further step after each change of the files, and every seed would replay the same movement; `ridgeline generate` gives such a copy anyway |
| Division breaks as a further input | Few files have them in a usable form. The nearest crew at the start gives the same partition when crews are spread along the line |
| Every point of the file as a destination | Such files also hold airports and hospitals far outside the elevation model |
| A `type` column for the movement | Assignment lists use that heading for "Type 1" and "Type 2" |

**Coordinates.** GeographicLib parses the angles, with two traps: it reads `39-30` as 9 degrees, and drops no-break spaces
inside an angle. The first is refused, and the second is normalized beforehand. Plain UTM is refused, because the `S` of
`10S` is a band in the field and the southern hemisphere to the library; USNG has no such ambiguity.

**Margin.** Generated roads meander. In 12 seeds of 14 hours of the example, the tracks exceeded the bounding box of the perimeter and
the locations by at most 1.3 km, hence the advice of 2 km of terrain around them.
