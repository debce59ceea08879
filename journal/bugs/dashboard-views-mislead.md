# The dashboard showed another epoch's groups, and lost definitions

**Found by** an independent model tester of release 0.4.0, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| After Pause, or with an invalid epoch, Views kept its former groups | Its loop ended with the subscription, and ignored a selection without a summary | One loop runs for the page's lifetime. A new selection clears the panel, and discards the replies in flight. |
| Apply replaced a view without a question, and a blank field reset its value | The form sent only its fields | It reads the current definitions, keeps their values, and asks unless Edit has loaded that very definition |
| Only ten groups were listed | No paging | More adds 100, also in later epochs |
| A click opened another group | The rows were sorted anew under the pointer | The order is locked, as in the other tables |
| Look up emptied Closest, Path and Group | Their id field is empty, and was submitted | An empty field refreshes the subject |
| Views showed `Failed to fetch`, or a script error | It printed any exception, and took a 202 for a page of groups | Transient failures and rebuilds have their own messages. A permanent one is not retried. |
| The throughput was drawn across a stall | Only missed epochs interrupted it | So does a gap in the seals or the results of 3 s plus two intervals |
| A restarted drained node was down for a second | Its first report ended the drain before its readmission | The controller ends the drain after that, which also corrects `/v1/status` |
| The no-path message lacked a unit, and two tables lost their columns on a phone | | Both are labeled |

**Tests.** `view-panel.test.js`, two tests in `charts.test.js` and the drain in `status.test.js`. Sixteen of them failed with the former page; that of a proxy's error came later.
The Views panel and Look up were also used in Chromium through an HTTPS proxy that rewrites `Host` and strips a path prefix, with tokens.

**Cost.** Apply makes one more request. A paused page still sends none, until another epoch is selected.

**Open.** Two clients that apply one name within a round trip are not asked, because the API has no conditional replacement.
