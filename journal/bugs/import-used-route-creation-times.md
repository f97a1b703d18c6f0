# `import` took the creation times of a route for times of arrival

- **Found by:** A model, as tester.
- **Symptom:** A route of 2.5 km became a scenario of 56 hours with drives, and another was refused as 12 days long.
- **Cause:** Routes were read like tracks, but editors write the time at which they created each point.
- **Fix:** A route loses its times if most legs exceed 70 m/s, over a quarter are out of order, or over a tenth take more than a day. It is then walked, and
  the output says so. Ignoring all times would spoil tracks that were converted to routes.
- **Test:** `ImportTimes.ARouteKeepsOnlyTimesThatCanBeArrivals`.
- **Cost:** None. Creation times that a traveler could have kept are still taken for arrivals; the file cannot tell.
- **Follow-up:** Another model found that the first rule, a tenth of the legs for any error, hit reversed routes, repeated times and single outliers.
