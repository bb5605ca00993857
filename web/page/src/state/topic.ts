// The values of stream topics. All users of a topic share one subscription.

import type { wire } from "@kaldera/client";
import { effect, type Signal, signal, untracked } from "@preact/signals";
import { useEffect, useState } from "preact/hooks";
import { client, isPolling, isVisible, pollStartMs, reloadRevision } from "./node";
import { ACCOUNT_AGE_MS_MAX, LATE_ACCOUNT_ERROR, type Query, startQuery } from "./query";

/** The two ways to get the data that a stream topic covers. */
export interface TopicSource<T> {
  topic: string;
  /** Returns the value after a snapshot or an update. */
  applyMessage: (message: wire.StreamMessage, previous: T | undefined) => T | undefined;
  /** Used while no WebSocket works. */
  loadValue: () => Promise<T>;
  /** If set, a polled value is marked once it may be ACCOUNT_AGE_MS_MAX old. */
  isAccountData?: boolean;
}

interface Feed<T> {
  result: Signal<Query<T>>;
  userCount: number;
  close: () => void;
}

const feeds = new Map<string, Feed<unknown>>();

/** Returns the newest value of a topic. source must keep its identity while it means the same topic. */
export function useTopic<T>(source: TopicSource<T> | undefined): Query<T> {
  const [, setFeed] = useState<Feed<unknown>>();
  useEffect(() => {
    if (!source) return;
    const feed = feeds.get(source.topic) ?? openFeed(source);
    feeds.set(source.topic, feed);
    feed.userCount++;
    setFeed(feed);
    return () => {
      if (--feed.userCount > 0) return;
      feeds.delete(source.topic);
      feed.close();
    };
  }, [source]);
  return ((source && feeds.get(source.topic)?.result.value) ?? {}) as Query<T>;
}

function openFeed<T>(source: TopicSource<T>): Feed<T> {
  const result = signal<Query<T>>({});
  const close = effect(() => {
    if (isPolling.value) return untracked(() => pollTopic(source, result));
    if (!isVisible.value) return;
    const controller = new AbortController();
    void followTopic(source, result, controller);
    return () => {
      controller.abort();
      result.value = {};
    };
  });
  return { result, userCount: 0, close };
}

/** Returns the function that stops the polling. */
function pollTopic<T>(source: TopicSource<T>, result: Signal<Query<T>>): () => void {
  let polled: Query<T> = {};
  /** The value of reloadRevision when the last successful read began. */
  let loadedRevision: number | undefined;
  /** The latest time at which polled.data is known to have been current. */
  let confirmedMs = 0;
  let ageTimer: number | undefined;
  const loadValue = async (): Promise<T> => {
    const [revision, startMs] = [reloadRevision.peek(), Date.now()];
    const data = await source.loadValue();
    [loadedRevision, confirmedMs] = [revision, startMs];
    return data;
  };
  const publishResult = (): void => {
    clearTimeout(ageTimer);
    const canAge = source.isAccountData && polled.data !== undefined && !polled.error;
    const remainingMs = confirmedMs + ACCOUNT_AGE_MS_MAX - Date.now();
    if (canAge && remainingMs > 0) ageTimer = window.setTimeout(publishResult, remainingMs);
    result.value = canAge && remainingMs <= 0 ? { ...polled, error: LATE_ACCOUNT_ERROR } : polled;
  };
  const stopQuery = startQuery(loadValue, {}, (next) => {
    polled = { ...polled, ...next };
    publishResult();
  });
  const unsubscribe = pollStartMs.subscribe((startMs) => {
    if (loadedRevision !== reloadRevision.peek()) return;
    confirmedMs = Math.max(confirmedMs, startMs);
    publishResult();
  });
  return () => {
    stopQuery();
    unsubscribe();
    clearTimeout(ageTimer);
  };
}

async function followTopic<T>(
  source: TopicSource<T>,
  result: Signal<Query<T>>,
  controller: AbortController,
): Promise<void> {
  let data: T | undefined;
  for await (const message of client.stream.followTopic(source.topic, controller)) {
    if (message.type === "delayed") result.value = { data, error: LATE_ACCOUNT_ERROR };
    if (message.type !== "snapshot" && message.type !== "update") continue;
    data = source.applyMessage(message, data);
    result.value = { data };
  }
}
