import { expect, test } from "vitest";
import { BadRequest, ClientClosed, generateKey, NetworkError, PublicClient } from "../src/index.js";
import { createClient, createErrorBody, type RequestHandler, startFakeNode } from "./fake-node.js";

test.each<[string, RequestHandler]>([
  ["is syncing", () => createErrorBody(503, "syncing")],
  ["is stale", () => ({ height: 3, stale: true })],
  ["limits the rate", () => createErrorBody(429, "rate_limited")],
  ["is behind a misconfigured proxy", () => ({ status: 404 })],
  ["never answers", () => new Promise(() => undefined)],
])("reads move to the next node, and stay there, if the first %s", async (_description, handleRequest) => {
  const nodes = [await startFakeNode(handleRequest), await startFakeNode(() => ({ height: 7 }))];
  const { api } = createClient(nodes, { timeoutMs: 3000 });
  expect([await api.getStatus(), await api.getStatus()]).toEqual([{ height: 7 }, { height: 7 }]);
  expect(nodes.map(({ requests }) => requests.length)).toEqual([1, 2]);
});

test("a stale response is returned, with its flag, if no node has a current one", async () => {
  const staleResponse = { height: 3, stale: true };
  const nodes = [await startFakeNode(() => staleResponse), await startFakeNode(() => createErrorBody(503, "syncing"))];
  expect(await createClient(nodes).api.getStatus()).toEqual(staleResponse);
});

test("an invalid request is not repeated on another node", async () => {
  const nodes = [await startFakeNode(() => createErrorBody(400, "invalid_request")), await startFakeNode()];
  await expect(createClient(nodes).api.getLimit()).rejects.toMatchObject({ status: 400, code: "invalid_request" });
  expect(nodes[1].requests).toEqual([]);
});

test("if every node fails, the error has the cause of each", async () => {
  const nodes = await Promise.all(["syncing", "behind"].map((code) => startFakeNode(() => createErrorBody(503, code))));
  const result = createClient(nodes).api.getLimit();
  await expect(result).rejects.toThrow(NetworkError);
  await expect(result).rejects.toThrow(/detail of syncing.*detail of behind/);
});

test("an id stays one path segment", async () => {
  const node = await startFakeNode(() => createErrorBody(404, "not_found"));
  expect(await createClient([node]).api.findPayout("../status?x#")).toBeUndefined();
  expect(node.requests[0].pathname).toBe("/v1/payouts/..%2Fstatus%3Fx%23");
});

test("a node that reports another custody address than the pinned one gets no deposit", async () => {
  const node = await startFakeNode();
  const client = createClient([node], { custodyAddress: generateKey().address });
  await expect(client.deposit("COIN", "1")).rejects.toThrow(/reports custody address/);
  expect(node.requests).toEqual([]);
});

test("a closed client refuses calls", async () => {
  const client = createClient([await startFakeNode()]);
  client.close();
  await expect(client.fetchBalance()).rejects.toThrow(ClientClosed);
});

test.each([[[]], [["localhost:8700"]], [["http://"]]])("the node URLs %j are refused", (urls) => {
  expect(() => new PublicClient({ urls })).toThrow(BadRequest);
});
