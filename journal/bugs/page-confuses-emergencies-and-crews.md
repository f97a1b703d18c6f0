# The page hid the newest emergency, and confused similar crews and names

- **Found by** a model, as tester.
- **Symptom:** A page that opened during six emergencies listed them by radio number, so a phone hid the newest. `crew 12a` found Crew 12,
  12A and 12B. Two names that differ only in the middle looked alike in a phone's banner.
- **Cause:** Emergencies from one view were not sorted. The letter after a number was a word of its own, which matched inside any word.
  A truncated name kept only its end.
- **Fix:** New emergencies are sorted by `emergency_version`. A search prefers the crew with the same letter, or with none. Similar truncated
  names get the radio's number.
- **Test:** "a page that opens during several emergencies lists the newest first" in tests/browser/map_page.test.js, "a letter after a number
  distinguishes crews" in search.test.js, and "long names in the banner keep their ends" in map_phone.test.js.
- **Cost:** None. A raise without GNSS time can have a low version, and is then listed after the others of its view.
