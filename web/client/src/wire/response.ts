/** The block that a response describes. */
export interface AsOf {
  height: number;
  block_hash: string;
  final_height: number;
  final: boolean;
  /** Later blocks may exist: the node lags or cannot reach the ledger. */
  stale?: boolean;
}

export interface HeightRange {
  from: number;
  to: number;
}

/** The blocks that a response from the history store could draw on. */
export interface Coverage {
  complete: boolean;
  missing?: HeightRange[];
  pruned: boolean;
  retained_from: number;
}

/** One page of a list. Lists from history are newest first. */
export interface Page<T> extends AsOf {
  items: T[];
  next_cursor?: string;
  history?: Coverage;
}

/** The location of an event on the ledger. */
export interface Inclusion {
  height: number;
  timestamp_ms: number;
  final: boolean;
  transaction_id?: string;
}

export interface Reason {
  code: string;
  explanation: string;
}

export interface Lookup extends AsOf {
  summary: string;
  history: Coverage;
}

export interface Error {
  status: number;
  title: string;
  code: string;
  detail: string;
}
