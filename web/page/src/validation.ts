import { BadRequest, InvalidOrder } from "@kaldera/client";
import { formatError } from "./format";

/** The result of parsing a form field. An empty field has neither a value nor an error. */
export interface Parsed<T> {
  value?: T;
  error?: string;
}

/** Runs one of the client's validators on a field, so that forms and the client apply the same rules. */
export function parseField<T>(text: string, parseText: (text: string) => T): Parsed<T> {
  if (text.trim() === "") return {};
  try {
    return { value: parseText(text.trim()) };
  } catch (error) {
    if (!(error instanceof BadRequest || error instanceof InvalidOrder)) throw error;
    return { error: formatError(error) };
  }
}
