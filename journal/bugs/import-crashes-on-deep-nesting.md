# `import` crashed on deep nesting in a truncated point

- **Found by:** a model, as tester (planning 23).
- **Symptom:** SIGSEGV with 500,000 nested elements.
- **Cause:** pugixml's `remove_child` recurses.
- **Fix:** The incomplete point is skipped, not removed.
- **Test:** `ImportFile.SurvivesDeepNestingInATruncatedPoint`.
