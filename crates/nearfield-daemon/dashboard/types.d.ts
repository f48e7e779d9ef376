// The body of GET /v1/overview. It mirrors overview.rs, interval.rs, history.rs, versions.rs and requests.rs.

interface NodeSummary {
  name: string;
  role: string;
  zone: string;
  state: "ready" | "not-ready" | "unreachable" | "removed";
  reason: string | null;
  pending_entries: number;
  used_slots: number;
  total_slots: number;
  disk_days_left: number | null;
}

interface Repair {
  node: string;
  copied_bytes: number;
  remaining_bytes: number;
  bytes_per_second: number;
  remaining_seconds: number | null;
}

interface Execution {
  node: string;
  function: string;
  params_sha256: string;
  attempt: number;
  elapsed_ms: number;
  fraction: number | null;
}

interface FailureRecord {
  unix_ms: number;
  device: string;
  function: string;
  version: string;
  params_sha256: string | null;
  code: string;
  message: string;
  node: string;
}

interface Totals {
  requests: number;
  results: number;
  busy: number;
  failures: number;
  merged: number;
  cache_hits: number;
  storage_hits: number;
  executions: number;
}

interface Interval {
  seconds: number;
  totals: Totals;
  requests_by_node: Record<string, number>;
}

interface LatencySummary {
  p50_ms: number;
  p99_ms: number;
}

interface ResultSources {
  run: number;
  merged: number;
  cached: number;
  stored: number;
}

interface RecentTraffic {
  function: string;
  version: string;
  replies_per_second: number;
  current_latency: LatencySummary | null;
  window_seconds: number;
  results: ResultSources;
  busy: number;
  failures: number;
  latency: LatencySummary | null;
  stage_latency: Record<string, LatencySummary>;
}

interface VersionSummary {
  function: string;
  version: string;
  is_active: boolean;
  gets_requests: boolean;
  share_ppm: number;
  is_failing: boolean;
  ready_workers: number;
  expected_workers: number;
  dead_workers: number;
  starts_on_demand: boolean;
  running: number;
  queued: number;
}

interface SlowRequest {
  unix_ms: number;
  latency_us: number;
  device: string;
  function: string;
  params_sha256: string;
  edge: string;
  node: string;
  source: string;
  stage_us: Record<string, number>;
}

interface Overview {
  site: string;
  sites: string[];
  unix_ms: number;
  nodes: NodeSummary[];
  repairs: Repair[];
  pending_entries: number;
  device_connections: number;
  leader: string | null;
  under_replicated_shards: number | null;
  unavailable_shards: number | null;
  totals: Totals;
  executions: Execution[];
  recent_failures: FailureRecord[];
  interval: Interval | null;
  outages: string[];
  failing_versions: string[];
  versions: VersionSummary[];
  recent_traffic: RecentTraffic[];
  saved_results: SavedResults | null;
  slow_requests: SlowRequest[];
}

interface SavedResults {
  is_estimate: boolean;
  versions: { function: string; version: string; count: number; bytes: number }[];
}
