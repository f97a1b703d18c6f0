# The results page contradicted its tables

- **Found by:** a model that compared the documents.
- **How it showed:** "Targets and misses" said that four of five shifts met 120 bytes, and linked to five misses. It said that
  2,000 radios met their limits, and linked to a removed section. Its ratios of 2.1 and 9.0 stood above a table with 1.72 and 7.80.
- **Cause:** `make results` rewrites the tables, but not the text that repeated their figures.
- **Fix:** The text gives each verdict and links to its table. The page names the commit of each table.
- **Test:** None is committed. A script resolved every relative link and anchor of all Markdown files, and found no other dead one.
