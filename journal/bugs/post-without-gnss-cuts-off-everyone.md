# A command post without GNSS listed everyone else as cut off

- **Found by** a model, as tester.
- **Symptom:** With 50 radios and no GNSS at the command post, the summary and the verdict named the 49 others, who were live on 98% of the
  maps, and not the post.
- **Cause:** The post's map was the reference even while it could show nobody.
- **Fix:** While that map has no live entry, not even its own, the majority of the maps decides. The post's own live share still
  makes the verdict "gaps".
- **Test:** `VisibilityTest.ACommandPostWithoutGnssIsTheOnlyOneCutOff`.
- **Cost:** None.
