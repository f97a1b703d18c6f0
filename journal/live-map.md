# A map that stays truthful without its radio

## Problem

The core's promises end at `get_view`. A page that keeps showing the last view breaks them as soon as
the radio hangs, the Wi-Fi drops or the phone sleeps. It must also stay usable with 2,000 radios on a
phone.

## Knowing how old a view is

| option | result |
|---|---|
| Event stream, aged from arrival | Rejected on paper. A phone that wakes up reads buffered events as if they were new. |
| Event stream, aged by the radio's `uptime_ms` | Sound only with a bound on the offset between the two clocks. That needs a request anyway, again after each sleep and restart, plus a drift allowance. Not built. |
| Poll, aged from the time of the request | Chosen. The view cannot be older than its request, whatever delayed the response. It has no clock state. It overstates ages by up to one round trip. |

`performance.now()` may stop during a sleep and `Date.now()` can be set back, so the stopwatch adds
the larger increment of the two at each reading. Taking the larger of the two totals would miss a
sleep that follows a step back.

The radius grows by `reach(age + t) - reach(age)`. The JavaScript reach is compared for equality with
1,080 values that the C++ prints during the test. The C++ rule changed within an hour of the port
(ceilings above the vehicle limit), so a committed table of values would already have been out of
date.

A restarted radio reports `unknown` until it has GNSS time. Following it would blank the map just
when someone looks for a missing person, so the page keeps aging its earlier entry.

## Drawing

Everything is drawn on one canvas; Leaflet supplies gestures, controls and the scale bar. Leaflet's
own layers were not measured: they would need 6,000 objects and have no label placement.

`node benchmarks/map_page.js`: phone viewport, pixel ratio 2, software rendering, one run each on a
shared machine (load average 52 before, 26 after). Median frame time while panning, with main-thread
CPU per frame in brackets:

| radios, stale share | redraw in each frame | move the last frame, redraw at the end |
|---|---|---|
| 400, 1% | 23 ms (16) | 17 ms (8) |
| 400, 100% | 41 ms (37) | 17 ms (8) |
| 2,000, 1% | 46 ms (39) | 17 ms (10) |
| 2,000, 100% | 142 ms (135) | 17 ms (11) |

Wrong guess: I expected cached symbols to make a full redraw fit a frame. Stale circles are several
kilometers wide, and with them a frame cost 3.5 times as much. The same commit draws more than 50 of
them solid and skips measuring labels that cannot fit; those two were not timed apart. Together they
took the idle cost of the last row from 246 to 159 ms of CPU per second. The price of moving the last
frame is an empty edge during a drag, until the next refresh.

## What the screenshots changed

- With most entries stale, the dashed circles covered the map. They are now faint above 50.
- Labels of silent people covered live markers although another side was free. Placement now takes the
  side that covers the lowest priority, and a short line joins each label to its marker.
- On a phone the zoom buttons hid the western crews. Removing them was a mistake, since one hand
  cannot pinch. They are back on the right, and the fit leaves room for them.

## Small phones

The first layout gave the list 44% of the height and the emergencies 15%. It was only tested at
390 x 760. At 375 x 553 it showed 1.5 rows, none beside a card, and hid a third emergency. Grid tracks
now allocate by priority: notices, card and 160 pixels of map, then emergencies, then the list. Search and
tabs share a row, and emergencies are two to a row. That gives 4.5 rows, 3.7 beside a card, and 2 beside a
card and three emergencies. In landscape, a header above the map alone wrapped to six lines at 553 pixels,
so it spans both columns.

## Selecting and searching

| problem | option | result |
|---|---|---|
| In a crowd, the nearest center is usually someone under the emergency symbol | Emergencies win within the whole 22 pixel tolerance | Rejected on paper: a visible neighbor could not be selected. |
| | Test the last drawn frame: labels, then symbols from the top, then the nearest edge | Chosen. Nine taps of nine select the emergency. |
| "Crew 12" matched radio 12 and member 12 of any crew | Bind each number to the word before it | Rejected on paper: "smith 12" finds nobody. |
| | Bind, and unbind if nothing matches | Rejected on paper: "crew 399" finds radio 399. |
| | Bind only to words that precede a number somewhere in the roster | Chosen. |

## A clear that timed out

Aborting a request does not recall it. The page therefore fetches a view, and sends the clear with that
view's boot and its uptime plus 9 s as a deadline, which has passed before the page's 10 s timeout. Extrapolating
the uptime from the last poll would save the request, but the stopwatch overstates elapsed time by
design, which would extend the deadline. A raise has no deadline: late is better than never.

## A test that did not wait

The test fixture waited for a `<title>` with some text to disappear. Playwright's text matching skips
the document's head, so the wait ended at once, and one test hung under load. It now reads
`document.title`.
