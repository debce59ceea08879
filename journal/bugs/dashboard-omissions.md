# The dashboard omitted entries silently

**Found by** an independent model tester of the dashboard (3.6 of the known bugs, without a script).

**Tests:** `gyre-server/dashboard/test/limits.test.js`. All four failed without the fixes.

| How it showed | Cause | Fix |
|---|---|---|
| 20 of 60 topics and 50 of 60 ranks, without a sign | Long lists are cut to keep redrawing cheap | Each list counts what it omits |
| The node filter matched no port | A number was only compared with ids | It is also compared with ports |
| A deserialization error for a size of 23 digits | Sizes were not validated | They are, like ids |
| The progress of another epoch's rebuild | A step through the history waits for the previous rebuild | The message says so |
