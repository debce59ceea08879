# The dashboard opened what the user had not selected, and lost the causes of delays

**Tests:** `selection.test.js`, `status.test.js` and `charts.test.js` in `gyre-server/dashboard/test`. Of their 22 tests, 20 failed before the change.
The other two guard behavior that the fixes could break: a link's keyboard activation, and a drained node that delays an epoch.

## Wrong answers

| How it showed | Cause | Fix |
|---|---|---|
| Type account 5, select an epoch, get account 1 | The [earlier fix](dashboard-values.md) reset the forms at each load, so field and values agreed, on the wrong account | Typed text is a draft, which the next selection submits. A change of the URL still resets it. |
| Type an epoch, click community 1, get community 4 | `mousedown` blurs the field, the summary arrives before `mouseup`, and the reused row has another `href` | The subject is read at `pointerdown` |
| The same with a fast click dropped the epoch, and in the details dropped the click | The `href` had the former epoch; the reload removed the link | A press on a link defers the blur until `click` |
| Community 4 at another epoch showed community 0 | The API takes any member's id | The panel says so |
| Entering the latest epoch left the page live; the field reverted while a summary loaded | No `change` event; each frame wrote the former summary's epoch | Enter submits; only a live page writes the field |
| An alert moved another link under the pointer | Alerts are above the tables | Their height is fixed while a list has the pointer. A test had hidden the alerts for this reason. |

Either half of the click fix is insufficient: after Enter there is no blur to defer, and a removed link gets no `click`.

## The status

- **Delays.** `blocked_on` has only current causes, so the page records them, merged by node and reason. A history on the server would survive a reload, but the metrics already serve that purpose.
- **Drained nodes.** The page could remember that a node was `drained`, but a page opened later would show a crash. The view keeps `drained_incarnation` while the node is down,
  so the status now has `is_drain_requested`. A crash during a drain looks the same, hence the words "after a drain request", and `down` while an epoch waits for the node.
- **Activation.** The wrong guess was that this needed only a text. On a real cluster with tokens the page showed no status at all: it first awaited `/v1/job`, which is refused until a quorum has confirmed the token.
  The two requests are now independent. A mocked status would have passed.
- **Charts.** A segment ends with its subscription or at a missed epoch. A threshold on the time between points would also cut the line of a job with long epochs.
