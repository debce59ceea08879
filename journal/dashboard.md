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
