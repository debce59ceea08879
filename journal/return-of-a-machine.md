# Freshness after a machine returns

## Questions that one machine cannot answer

1. Once a slow or absent machine is back, do the 15 machines return to whole machines with a free spare, and the median freshness to within 10%? Processes on one machine share their cores, so a bad layout costs them nothing.
2. Does the release's code carry the full load exactly, through a crash of all nodes? Its last fixes have not run at that size.
3. Does an old epoch with a full window answer on 21 machines, now that [the graph comes first](bugs/rebuild-runs-window-before-graph.md)?
