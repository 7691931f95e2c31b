// The documents of the HTTP API, and the interface of the console's pages.

export interface Setpoint {
  mode: string;
  value_pu: number;
  version: number;
}

export interface Measurement {
  voltage_pu: number | null;
  active_power_pu: number | null;
  reactive_power_pu: number | null;
  field_current_pu: number | null;
  field_voltage_pu: number | null;
  power_factor: number | null;
  breaker_closed: boolean | null;
  /** Only for a unit with the ratings that they need. */
  voltage_kv?: number | null;
  active_power_mw?: number | null;
  reactive_power_mvar?: number | null;
  stator_current_ka?: number | null;
}

export type Quantity = "voltage_pu" | "field_current_pu" | "reactive_power_pu" | "power_factor";

/** What is in force, which can differ from the requested setpoint. */
export interface Regulation {
  mode: string;
  quantity: Quantity | null;
  measured: number | null;
  target: number | null;
  note: string | null;
}

/** The least and the greatest value of one interval, or null if it has none. */
export type Extremes = [number, number] | null;
export interface Trend {
  start_ms: number;
  interval_ms: number;
  columns: Record<string, Extremes[]>;
}

export interface UnitSummary {
  name: string;
  stale: boolean;
  setpoint: Setpoint | null;
  measurement: Measurement | null;
  regulation: Regulation | null;
  limiters: string[];
  driving_controller_count: number;
  valid_sensor_count: number;
  firing_bridge_count: number;
}

export interface NodeStatus extends Partial<Measurement> {
  name: string;
  stale: boolean;
  age_ms: number | null;
  state?: string;
  command?: number | null;
  setpoint?: Setpoint;
  peer_count?: number;
  hold_reason?: string;
  current_pu?: number;
  controller_count?: number;
}

/** By mode: the allowed values as text, and as closed intervals. */
export interface SetpointLimits {
  setpoint_limits: Record<string, string>;
  setpoint_ranges: Record<string, [number, number][]>;
}

export interface SetpointReply {
  result?: string;
  reason?: string;
  error?: string;
  version?: number;
  /** In the station's reply. */
  units?: Record<string, { result: string; version: number }>;
}

export interface Station extends SetpointLimits {
  mode: string;
  value_pu: number | null;
  version: number;
  stale: boolean;
  units: string[];
  bus_voltage_pu: number | null;
  reactive_power_pu: number | null;
}

export interface UnitStatus extends UnitSummary, SetpointLimits {
  controllers: NodeStatus[];
  sensors: NodeStatus[];
  bridges: NodeStatus[];
}

export interface PlantStatus {
  gateway: string;
  stale: boolean;
  alarms_stale: boolean;
  plant_ms: number;
  speed: number | null;
  http_ports: number[];
  history_error?: string | null;
  audit_error?: string | null;
  /** Both exist in a plant on several hosts, and `run` also after a return to a snapshot. */
  http_addresses?: string[];
  run?: { number: number; simulator_host?: string; snapshot?: string; first_cycle: number };
  /** Only in a cascade: this gateway's station, and all of them. */
  cascade?: { station: string; stations: { name: string; http_ports: number[] }[] };
  controllers_per_unit: number;
  sensors_per_unit: number;
  bridges_per_unit: number;
  station: Station;
  units: UnitSummary[];
  station_nodes: NodeStatus[];
}

export interface Alarm {
  alarm: string;
  subject: string;
  lan: string | null;
  detail: string | null;
  priority: string;
}
export interface ActiveAlarm extends Alarm {
  acknowledged: boolean;
  since_ms: number;
  since_unix_ms: number;
  observers: string[];
  cause: string | null;
  causes: string[];
  switch: string | null;
}
export interface TimedAlarm extends Alarm {
  plant_ms: number;
  unix_ms: number;
  earlier_run: boolean;
  active: boolean;
}
export interface UnacknowledgedAlarm extends TimedAlarm {
  count: number;
  last_unix_ms: number;
}
export interface AlarmChange extends TimedAlarm {
  /** These three exist in a folded log. */
  count?: number;
  last_unix_ms?: number;
  subjects?: string[];
  observer: string;
  observer_count: number;
  consequences: Record<string, number>;
}
export interface Alarms {
  /** `active` or `log` may be incomplete. */
  stale: boolean;
  active_stale: boolean;
  active: ActiveAlarm[];
  unacknowledged: UnacknowledgedAlarm[];
  unacknowledged_count: number;
  log: AlarmChange[];
}

export interface Port {
  name: string;
  down: boolean;
  rate_mbit_s: number;
  load_mbit_s: Record<string, number>;
  drop_count: number;
  recent_drop_count: number;
}
export interface Deliveries {
  recent_control_latency_us: number | null;
  max_control_latency_us: number;
  recent_expected_count: number;
  recent_lost_count: number;
  late_count: number;
  lost_count: number;
}
export interface Lan extends Deliveries {
  name: string;
  ports: Port[];
  port_count: number;
  down_links: string[];
  down_link_count: number;
}
export interface Network {
  plant_ms: number;
  interval_ms: number;
  deadline_us: number;
  first_copy: Deliveries;
  lans: Lan[];
}

export interface Fault {
  /** Shared by the faults of one request; null if the fault cannot be cancelled. */
  id: number | null;
  type: string;
  target: string;
  start_ms: number;
  end_ms: number | null;
  /** It was cancelled too late to prevent its start. */
  ends_after_start: boolean;
}
export interface Faults {
  faults: Fault[];
  total_count: number;
  /** Identifies the run, within which the ids are unique. */
  first_cycle: number;
}

export interface RecordSummary {
  name: string;
  node: string;
  trigger_unix_ms: number;
  state: string;
  reason: string;
  sample_count: number;
}

export interface AuditEntry {
  id: number;
  unix_ms: number;
  plant_ms: number | null;
  user: string | null;
  client: string | null;
  protocol: string;
  action: string;
  target: string | null;
  old_mode: string | null;
  old_value: string | number | null;
  new_mode: string | null;
  new_value: string | number | null;
  result: string;
  reason: string | null;
}
export interface AuditPage {
  entries: AuditEntry[];
  has_more: boolean;
  first_id: number;
  damaged_count: number;
}

export interface Page {
  elements: HTMLElement[];
  /** Called after the elements are in the document, and then at every poll. */
  update(status: PlantStatus, alarms: Alarms): void | Promise<void>;
}
