# Zones

**Problem.** The post sees everyone's circle, and has to judge by eye who is in a danger area. A list that says "certainly outside" is worse than none if it can be wrong.
All figures are from a shared 32-core machine under a load of 20 to 125.

## Where the classification runs

| option | result |
|---|---|
| In the page, from the view | Not built. It needs a second geometry in JavaScript, which the scorer cannot check, and gives no API and no alert without a page. |
| In the radio, as three lists | Not enough. A list is true at the view's instant, and the page shows it up to 2 s later, or for ever if the radio dies. A vehicle covers 70 m in 2 s. |
| In the radio, with a fixed margin of some seconds | Not built. Any margin is too large for a fresh answer and too small for a late one. |
| **In the radio, with the duration of each certainty** | Chosen. The classifier inverts `ReachModel` by bisection. The page only compares two times, and the scorer checks the durations too. |

The durations alone would let a page without its radio say "certainly" for up to an hour, and truly so under the limits. It still stops after 10 s, because it would miss a limit alert and a changed zone.

## Geometry

Boost.Geometry is header-only. GEOS would add a shared library to each of a cluster's processes, and was not tried. One signed distance answers both questions: an R-tree gives the nearest edge,
and the library's winding test runs on the edges that one north-south line meets. No union or repair of polygons is needed, so a self-crossing perimeter works. The price is
that the inner edges of overlapping parts count, which errs toward "possibly". The scorer's truth uses the plain test over all edges, and so does not share the index.

An edge of 110 km along the 60th parallel is about 420 m from its chord in the plane, so edges are divided every 500 m (under 2 cm in the test). The projection stretches lengths by at most 1.6e-4 within 200 km.

| change, one at a time | status, 1 x 5,000 vertices | status, 32 x 7,500 | bytes per zone | 400 radios for 600 s, one zone (11 s without) |
|---|---|---|---|---|
| First version | 6.4 ms | 233 ms | 141 kB | 22 to 25 s |
| Alerts grouped, durations as integers | 6.2 ms | 173 ms | 26 kB | the same code |
| No winding test after a step shorter than the last distance | 2.7 ms | 92 ms | 26 kB | 17 s |

The wrong guess was that one cached distance per subject would serve all observers. They hold different fixes of a subject, so the cache alternates, and the winding test was the largest item of the profile.

## Does "certainly" hold?

The `radius` promise covers only live entries, so zones are the first check of stale and last known circles. 795 scenarios of the fault search with up to 80 radios (seeds 33,000,000 to 33,000,899),
each with three triangles of 0.6 to 40 km, gave 417 million entries inside, 194 million possibly inside, 371 million outside, and **no wrong certainty**. `ZoneFaultsTest` keeps the first 60 seeds up to 40 radios.
`ZoneCheckerTest` shows the check failing for a stale radius that does not grow, and for a duration that is too long.

## Alerts

A circle grows between reports and shrinks with each, so a person near an edge would alert in every round. An alert therefore repeats only with stronger evidence, or after 60 s outside.
The acknowledgement stays in the page: the port has no login, and one phone must not silence the post's screen.
Radios that are switched off after a shift would be possibly inside everything for good. Dropping every silent person who is off duty would also drop one who went silent inside the zone, so those stay.
The first version kept them by their alert. A model's test on real processes showed that a new shape or a restart dropped them, and that a radio switched off a kilometer away stayed, since its circle reached the edge while it was still live. The rule now reads only the entry: its circle before it grew.

## Writes

The HTTP server has one thread, which also takes emergency requests. A file needs 0.1 s in the geodata reader, or over 1 s at the limit, and a disk can hang. So the body is read only after the access checks,
and a detached thread does the rest. A change applies before it is stored: a commander with a full disk needs the zone more than its durability, and is told.

## Files

`variants` wrote 86 forms of a GeoJSON, a KML and a GPX file. None gave another shape. Four misspelled `"type": "Feature"` and lost only the name; the ten refusals were empty, not JSON, or had bad numbers.
Damage placed by hand after a valid ring found what it missed: GDAL dropped a bad hole, part or feature of a GeoJSON file without an error, and kept only the last ring of a KML `innerBoundaryIs`.
The reader now counts the file's positions, and separates such holes. Recording GDAL's errors during the opening failed instead, because it also refused a harmless link to a coordinate system.
