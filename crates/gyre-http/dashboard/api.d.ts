// The parts of the HTTP API's replies that the dashboard reads. Account ids are decimal strings.

interface Topic {
  topic: string;
  count: number;
}
interface RankRow {
  account: string;
  rank_units: number;
  rank: number;
}
interface Community {
  community: string;
  size: number;
  trending: Topic[];
}

interface Summary {
  status: "complete";
  epoch: number;
  sealed_at: string;
  event_count: number;
  edge_count: number;
  account_count: number;
  community_count: number;
  top_ranks: RankRow[];
  top_communities: Community[];
  results?: Record<string, { row_count: number; digest: string }>;
}

interface Account extends RankRow {
  epoch: number;
  community: string;
  community_size: number;
  in_degree: number;
  out_degree: number;
}

interface ViewDefinition {
  name: string;
  where: string;
  min_size: number;
  max_degree_sum: number;
}
interface ViewState extends ViewDefinition {
  overflow: boolean;
  group_count: number;
  account_count: number;
}
interface Group {
  group: string;
  size: number;
  internal_edges: number;
  inbound_edges: number;
  outbound_edges: number;
}
interface GroupDetails extends Group {
  epoch: number;
  trending: { topic: string; author_count: number }[];
}

/** One page of a list, whose items are in a field named after it. */
interface Page extends Record<string, unknown> {
  epoch: number;
  next_after: string | null;
}

interface EstimateLabel {
  status: "provisional";
  epoch: number;
  iteration: number;
}
type RankEstimate = EstimateLabel & { result: "rank"; top_ranks: RankRow[] };
type Estimate = RankEstimate | (EstimateLabel & { result: "communities" });
type AccountEstimate = EstimateLabel &
  ({ result: "rank"; rank_units: number } | { result: "communities"; community: string });

interface NodeStatus {
  id: number;
  http_address: string;
  zone: string | null;
  state: string;
  is_drain_requested: boolean;
  role: "mixed" | "spare" | "compute" | "storage";
  version: string | null;
  workers: number[];
  worker_copies: number[];
  partitions: number[];
  is_metadata_replica: boolean;
  restored_bytes: number;
  disk_usable_bytes: number | null;
}

interface WorkerGroup {
  name: string;
  first_worker: number;
  worker_count: number;
  copy_count: number;
}

interface BlockedOn {
  node: number;
  worker: number | null;
  operator: string | null;
  epoch: number;
  iteration: number | null;
  reason: string;
  explanation: string | null;
  duration_ms: number;
}

interface Status {
  node: number;
  has_quorum: boolean;
  open_epoch: number;
  complete_epoch: number | null;
  oldest_epoch: number;
  redundancy: string;
  redundancy_issues: string[];
  capacity_issues: string[];
  snapshot_failure: string | null;
  erasure_issue: string | null;
  recommendations: string[];
  worker_groups: WorkerGroup[];
  deployment: { number: number; phase: string; replayed_epoch: number | null } | null;
  nodes: NodeStatus[];
  blocked_on: BlockedOn[];
}

interface Job {
  /** Absent if the job has its own events. Its summaries then lack the graph's fields. */
  rank?: { iterations: number };
}
/** The body of a 202 reply. */
interface Rebuild {
  epoch: number;
  phase: string;
  replayed_epoch: number | null;
  replayed_bytes: number;
  step_count: number;
}
