// The response of /v1/tree. Package status documents the fields.

export interface TreeNode {
  name: string;
  tier: string;
  zone?: string;
  url: string;
  peer_address: string;
  health: 'ok' | 'warning' | 'critical' | 'disabled';
  reporting: boolean;
  preferred_parent?: string;
  parent?: string;
  viewers?: number;
  headroom?: number;
  egress_kbps?: number;
  delay_ms?: number;
  failover_count?: number;
  recent_failover?: string;
}

export interface Tier {
  tier: string;
  node_count: number;
  ready_count: number;
  on_fallback_count: number;
  viewers: number;
  headroom: number | null;
  egress_kbps: number;
  median_delay_ms: number | null;
  max_delay_ms: number | null;
}

export interface Stream {
  name: string;
  state: string;
  rendition_count: number;
  newest_msn: number;
}

export interface Problem {
  severity: string;
  message: string;
  nodes?: string[];
}

export interface AudienceRow {
  stream: string;
  rendition: string;
  zone: string;
  viewers: number;
}

export interface NodeHistory {
  health_since: string;
  last_seen?: string;
  last_parent?: string;
}

export type ProcessState = 'running' | 'paused' | 'stopped';

export interface State {
  problems: Problem[];
  tiers: Tier[];
  streams: Stream[];
  unsaved_segments: number;
  rejected_uploads: number;
  audience: AudienceRow[];
  nodes: TreeNode[];
  histories: Record<string, NodeHistory>;
  error?: string;
  has_player: boolean;
  processes?: Record<string, ProcessState>;
}
