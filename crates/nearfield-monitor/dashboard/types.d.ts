// The body of GET /v1/overview. It mirrors src/overview.rs and src/interval.rs.

interface NodeSummary {
  name: string;
  role: string;
  zone: string;
  state: "ready" | "not-ready" | "unreachable";
  reason: string | null;
  pending_entries: number;
  used_slots: number;
  total_slots: number;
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
  function: string | null;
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
  latency: Record<string, { count: number; p50_ms: number; p99_ms: number }>;
}

interface Overview {
  unix_ms: number;
  nodes: NodeSummary[];
  pending_entries: number;
  device_connections: number;
  leader: string | null;
  under_replicated_shards: number | null;
  unavailable_shards: number | null;
  totals: Totals;
  executions: Execution[];
  recent_failures: FailureRecord[];
  interval: Interval | null;
}
