/** The parts of a response that change without an event of their account. */
export interface ProvisionalParts {
  /** The lowest block of a record that is not yet final, or Infinity. */
  heightMin: number;
  hasQueuePosition: boolean;
}

/** Searches any response for inclusions that are not final, and for unpaid payouts. */
export function findProvisionalParts(
  value: unknown,
  parts: ProvisionalParts = { heightMin: Infinity, hasQueuePosition: false },
): ProvisionalParts {
  if (typeof value !== "object" || value === null) return parts;
  const fields = value as Record<string, unknown>;
  if ("timestamp_ms" in fields && fields.final === false) {
    parts.heightMin = Math.min(parts.heightMin, Number(fields.height));
  }
  parts.hasQueuePosition ||= "queue_position" in fields;
  for (const field of Object.values(fields)) findProvisionalParts(field, parts);
  return parts;
}
