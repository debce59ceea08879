# Dashboard

**Problem.** Show a job that completes ten epochs a second, from inside the binary, offline, with untrusted topics and
up to 1,000 nodes.

## Decisions

- **No framework, no chart library, no build step.** `cargo build` must not need Node.js, and a committed bundle goes
  stale. The two charts and the sparklines are about 70 lines of SVG, so uPlot (51 kB) was not worth vendoring beside
  62 kB of our own files. This was a judgment; I did not build the alternative.
- **Patch the DOM instead of replacing it.** A link that is replaced between mouse-down and mouse-up never gets its
  click, and the lists change several times a second. `setContent` in `dom.js` reuses nodes by position. It copies
  styles through `cssText`, because the content security policy forbids the `style` attribute.
- **`fetch` instead of `EventSource`,** which cannot send `Authorization`. A token in the URL would reach logs.
- **Trusted Types with no policy.** Every HTML-parsing call throws, so a later careless `innerHTML` fails at once.
  The test checks that it does.
- **A frontier row is a few segments under a striped mask,** one per sample, instead of an element per iteration. The
  cost then does not depend on `iterations`, which may be 200.
- **Dragging the slider loads only summaries.** An account query at each position would queue a rebuild for each.

## Measurements

The main thread's share of one core in headless Chromium with software rendering, over 5 s of `gyre up --demo` (10
epochs/s), from Chromium's `TaskDuration` in thread time. One run each, on a machine at load average 50 to 90.

| Version | 4 nodes | Mocked status of 1,000 nodes | Of which script |
|---|---|---|---|
| All result panels redrawn every 70 ms | 47% | 58% | 13%, 14% |
| Frontier every 83 ms, the rest every 370 ms; node cells use a mixed color instead of `opacity` | 33% | 37% | 7%, 7% |

The two changes were measured together. I expected the 1,000 nodes to dominate, but they add 4 points. Most of the
cost is style, layout and paint of the live panels, and I did not break it down further. The JavaScript heap was under
5 MB after a minute.

## What the screenshots showed

- The provisional label was clipped at a width of 1,180 px, exactly at its iteration number. It now wraps.
- Pause redrew once more, by which time the epoch in flight had completed, so the frame that the user wanted to keep
  was gone. Pause now keeps the frame.

## What use as an analyst and an operator showed

The page had been judged by watching it. Clicking through it, and failing nodes under it, showed these faults. I built
only the chosen option of each.

- **Rows changed id under the pointer,** because `setContent` reuses nodes by position. Freezing the table during a
  hover would show an epoch that a click does not open, and would stop the table under a parked pointer. So the order
  and the row heights are locked, and the values stay live.
- **An arrow key on the slider fires `change` at every step,** so loading only summaries during a drag was not enough:
  25 steps queued 25 rebuilds, and aborting a request does not cancel one. A debounce alone fails for slow steps. The
  page now also polls its pending rebuild to the end before it requests another. The test's 25 steps request one epoch.
- **A neighbor cursor expires** when its epoch moves from the workers to a replica, which lists in another order.
  Continuing at the latest epoch would mix epochs in one list. The list restarts at the same epoch and drops duplicates.
  It also fetches 1,000 rows while they are cheap, so that most clicks on More need no rebuild.
- **The last status stayed green** after its node died. The subscription's heartbeat now decides reachability.

On a local demo cluster of ten nodes with worker groups and two copies, on a busy machine, one run each: the alert for
another killed node appeared after 0.7 s and 1.1 s, and the one for the page's own frozen node after 3.0 s.
