// The JSON answers that the console reads. docs/openapi.yaml describes them.

export interface Session {
  user: string;
  role: string;
  gateway: string;
  gateways: string[];
  /** From the gateway of a group. */
  only_cells?: number[];
  trial: boolean;
  frames_per_second: number;
  deadline_ms: number;
  retention_s?: number;
}

export interface Timeliness {
  now: string;
  estimates: number;
  skips: number;
  age_median_ms?: number;
  age_worst_ms?: number;
  last_skip?: { time: string; by: string; reason: string };
}

export interface ModelTables {
  hash: string;
  nominal_hz: number;
  /** Gateways before release 0.4 don't say. */
  covered_buses?: number;
  buses: {
    number: number[];
    name: string[];
    mrid?: string[];
    kv: number[];
    area: number[];
    covered: boolean[];
    cell?: number[];
    x: number[];
    y: number[];
  };
  branches: {
    from: number[];
    to: number[];
    circuit: string[];
    name?: string[];
    mrid?: string[];
    transformer: boolean[];
    ratio?: number[];
    in_service: boolean[];
    rating_mva: number[];
  };
  stations: { id: number[]; name: string[]; signed: boolean[]; concentrators: string[][] };
  channels: { station: number[]; name: string[]; bus: number[]; branch: number[] };
}

export interface Names {
  buses: { bus: number; name: string; kv: number }[];
}

export interface NamedSignal {
  name: string;
  kind: "angle" | "interface" | "injection" | "interchange";
  bus?: number;
  to_bus?: number;
}

export interface Incident {
  id: string;
  kind: string;
  open: boolean;
  start: string;
  last_seen: string;
  areas: number[];
  stations: number[];
  others: string[];
  recovered: number;
  reasons: string[];
  acknowledged?: { by: string; time: string; note: string };
}

export interface NodeStatus {
  name: string;
  role: string;
  machine: string;
  cell?: number;
  up: boolean;
  ready: boolean;
  banned?: boolean;
  draining?: boolean;
  detail: {
    error?: string;
    state?: string;
    solve_ms?: number;
    subscribers?: number;
    stations?: number;
    stations_on_time?: number;
    troubled_devices?: { stations: number[]; cause: string }[];
    disk_bytes?: number;
    room_bytes?: number;
    accepting?: boolean;
    caught_up?: boolean;
    three_copies?: boolean;
    damaged_blocks?: number;
  };
}

export interface ArchivedEstimate {
  time: string;
  version: number;
  cells?: unknown[];
  buses: { bus: number; vm?: number }[];
  flows?: {
    bus: number;
    to_bus: number;
    circuit: string;
    mw?: number;
    mvar?: number;
    ratio?: number;
    true_ratio?: number;
  }[];
  angles?: { degrees?: number }[];
}

export interface ReadingTrend {
  from: string;
  step_s: number;
  doubts: string[];
  series: { channel: string; quantity: string; minimum: (number | null)[]; maximum: (number | null)[] }[];
}

export interface Completeness {
  doubts: string[];
  stations: { due: number; present: number; late: number; delay_median_ms: number | null }[];
}

export interface GridEvent {
  id: string;
  kind: string;
  time: string;
  /** If its start wasn't seen, it began between this and `time`. */
  time_earliest?: string;
  ended?: string;
  /** If its end wasn't seen, it ended between this and `ended`. */
  ended_earliest?: string;
  /** Of an open island that hasn't been seen apart since then. */
  rejoined?: string;
  /** It was told while the stores couldn't save it. */
  provisional?: boolean;
  /** It was provisional, and wasn't borne out. */
  withdrawn?: boolean;
  severity: "info" | "warning" | "alarm";
  status: "confirmed" | "unconfirmed" | "contradicted";
  input: "good" | "contested" | "dark";
  text: string;
  bus?: number;
  buses: number[];
  branch?: string;
  limit?: string;
  hz?: number;
  sources?: { bus: number; share: number }[];
  shape?: { bus: number; degrees: number; phase: number }[];
  acknowledged?: Incident["acknowledged"];
}

export interface EventBoard {
  events: GridEvent[];
  more: number;
  watching: boolean;
  watched_until?: string;
  unwatched: { from: string; to: string }[];
  /** Those with no `to` go on. */
  blind_spots?: { from: string; to?: string; buses: number[]; text: string }[];
  complete: boolean;
  doubts: string[];
}

export interface TopologyPoint {
  kind: "switch" | "branch" | "tap" | "shunt";
  type?: string;
  id?: string;
  name: string;
  substation?: string;
  /** Nodes' numbers. */
  from: number;
  to: number;
  closed?: boolean;
  position?: number;
  ratio?: number;
  source: "model" | "scada" | "operator";
  quality: "good" | "doubtful" | "invalid";
  time: string | null;
}

export interface SubstationNode {
  number: number;
  name: string;
  kv: number;
  bus_bar: boolean;
  bus: number | null;
}

export interface Topology {
  feed: { heard: string; stale: boolean; stale_feeders: string[] } | null;
  missing_cells?: number[];
  points: TopologyPoint[];
  nodes?: SubstationNode[];
  substations: string[];
  disagreements: {
    kind: string;
    name: string;
    bus_name?: string;
    substation?: string | null;
    reported: string;
    readings: string;
  }[];
}
