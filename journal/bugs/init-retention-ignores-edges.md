# `gyre init` checked the retention for an empty graph

**Found by** an independent model tester.

**How it showed.** Without `--expected-edges` it planned for 2.7 billion edges, but accepted a `max_age` that fits only without any. Without `--expected-rate` too, it skipped the check.
Without zones it accepted two minutes on 15 hosts of 24 GB at the standard load.

**Cause.** The check read the options instead of the planned load. Its estimate also lacked W of the [disk budget](../disk-budget.md), which input must leave free: 1.7 GB at that load.

**Fix.** It takes the planner's edges and rate, adds W, and names the load in its refusal.

**Test:** `init_checks_the_retention_for_the_planned_load_and_the_whole_reserve`.

**Cost.** A small graph on many hosts with `--host-disk` and a `max_age` needs `--expected-edges`, because the default is the largest graph that fits. The estimate remains rough.

**Small clusters** were still unchecked, because fewer hosts than a layout with groups needs have no plan without an expected load. With `--host-disk` the check now uses the largest graph that fits there too.
The default partition count still ignores that plan.
