# The dashboard showed values under the wrong labels

**Found by** an independent model tester of the dashboard, in Chromium.

**Tests:** `gyre-server/dashboard/test/consistency.test.js`. All seven failed on 0.2.0.

| How it showed | Cause | Fix |
|---|---|---|
| One account's values under another id | Text typed into the field survived a change of the epoch | Every load of the details resets the forms |
| A deleted cluster's last epoch, green and live | The feed ignores epochs below its latest | The page reloads when `Gyre-History-Id` changes |
| A freshness that was off by up to a second | The `Date` header has whole seconds | `Gyre-Time-Ms` bounds the error by a round trip |
| Old details in live mode, with a provisional row | They are loaded once | They get the stale label after 3 s if a later epoch is complete. A refresh would reset their lists. |
| Provisional values without a label at 390 px | Cells of a grid row cannot stick to the panel | The table's head sticks |
| The field, the rows or the details kept another epoch | A field with the focus and rows under the pointer are not updated; a slider that returns to its start fires no `change` | Returning to the latest epoch releases both, and releasing the slider loads the URL's epoch |

An earlier report that Top ranks can show an estimate for a complete epoch was not reproduced here: the feed drops such estimates in either order, which
`shows no estimate of a complete epoch from a mocked stream` tests.

**Cost:** two headers per reply.
