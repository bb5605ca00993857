import { signal } from "@preact/signals";

/** The location "#/VIEW/ARGUMENT". */
export interface Route {
  view: string;
  argument: string;
}

export const route = signal(parseRoute());
addEventListener("hashchange", () => (route.value = parseRoute()));

export function formatLookupUrl(query: string): string {
  return `#/lookup/${encodeURI(query)}`;
}

/** Valid arguments have no character that URLs escape, so the argument is not decoded. */
function parseRoute(): Route {
  const [, view, ...segments] = location.hash.split("/");
  return { view: view || "trade", argument: segments.join("/") };
}
