import { on, once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { onTestFinished, vi } from "vitest";
import { type WebSocket, WebSocketServer } from "ws";
import { PrivateKey, TradingClient, type TradingClientOptions, type wire } from "../src/index.js";
import { CHAIN_ID } from "./fake-ledger.js";

export const CUSTODY_ADDRESS = new PrivateKey(new Uint8Array(32).fill(1)).address;

export const CATALOG: wire.Catalog = {
  assets: [
    { symbol: "COIN", decimals: 3, is_coin: true, withdrawal_min: "1000" },
    { symbol: "KAL", decimals: 2, is_coin: false, withdrawal_min: "0" },
  ],
  markets: [{ token: 1, coin: 0, tick_size: "5", lot_size: "10", order_value_min: "1000" }],
  bond_asset: 1,
};

export const MARKET = {
  symbol: "KAL/COIN",
  token: "KAL",
  coin: "COIN",
  tick_size: "0.005",
  lot_size: "0.10",
  order_value_min: "1.000",
  maker_fee_basis_points: 10,
  taker_fee_basis_points: 20,
  halted: false,
};

/** Returns the JSON body of a response, or an async iterable of its lines. A numeric field "status" becomes the HTTP status. */
export type RequestHandler = (url: URL, body: unknown) => object | Promise<object>;

export interface ReceivedRequest {
  request: wire.StreamRequest;
  socket: WebSocket;
  /** Sends a message of the request's topic, with the cursor "HEIGHT:hash". */
  sendMessage(type: wire.StreamMessage["type"], height: number, fields?: object): void;
}

export interface FakeNode {
  url: string;
  /** Every HTTP request, except those for /v1/network and /v1/markets. */
  requests: URL[];
  /** The only item of /v1/markets. */
  market: typeof MARKET;
  network: { custody_address: string };
  /** Counts every HTTP request. */
  countRequests(): number;
  /** It skips the subscription with which a connection watches the status of its node, unless that is expected. */
  receiveStreamRequest(expectsStatus?: boolean): Promise<ReceivedRequest>;
}

export function createErrorBody(status: number, code: string): wire.Error {
  return { status, code, title: "Error", detail: `detail of ${code}` };
}

/** By origin, the function with which each running node answers a request. */
const responders = new Map<string, (url: URL) => Promise<object>>();
const fetchThroughSocket = fetch;

// A probe times out after 0.5 s, which a socket can miss on a busy machine. So a status request calls its node directly.
globalThis.fetch = async (target, init) => {
  const url = new URL(String(target));
  const respond = url.pathname === "/v1/status" && responders.get(url.origin);
  if (!respond) return fetchThroughSocket(target, init);
  init?.signal?.throwIfAborted();
  const body = await new Promise<object>((resolve, reject) => {
    init?.signal?.addEventListener("abort", () => reject(init.signal?.reason));
    respond(url).then(resolve, reject);
  });
  return Response.json(body, { status: getHttpStatus(body) });
};

function getHttpStatus(body: object): number {
  return "status" in body && typeof body.status === "number" ? body.status : 200;
}

/** A timeout that no test reaches in real time. */
export const LONG_TIMEOUT_MS = 3_600_000;

/** Returns a function that ends each pending timeout of LONG_TIMEOUT_MS. Timers also follow the real time. */
export function controlLongTimeouts(): () => void {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"], shouldAdvanceTime: true });
  onTestFinished(() => void vi.useRealTimers());
  return () => void vi.advanceTimersByTime(LONG_TIMEOUT_MS);
}

/** Starts an HTTP and WebSocket server on loopback for the duration of the test. */
export async function startFakeNode(handleRequest: RequestHandler = () => ({})): Promise<FakeNode> {
  const requests: URL[] = [];
  const market = { ...MARKET };
  const network = { chain_id: CHAIN_ID, custody_address: CUSTODY_ADDRESS, catalog: CATALOG };
  let requestCount = 0;
  const buildBody = async (url: URL, request?: IncomingMessage): Promise<object> => {
    requestCount++;
    if (url.pathname === "/v1/markets") return { items: [market] };
    if (url.pathname === "/v1/network") return network;
    requests.push(url);
    return handleRequest(url, request?.method === "POST" ? await json(request) : undefined);
  };
  const server = createServer(async (request, response) => {
    const body = await buildBody(new URL(request.url ?? "", "http://localhost"), request);
    if (Symbol.asyncIterator in body) {
      for await (const line of body as AsyncIterable<unknown>) response.write(`${JSON.stringify(line)}\n`);
      response.end();
      return;
    }
    response.writeHead(getHttpStatus(body)).end(JSON.stringify(body));
  });
  const streamServer = new WebSocketServer({ server, path: "/v1/stream" }).on("connection", (socket) =>
    socket.on("message", (data) => server.emit("stream-request", JSON.parse(String(data)), socket)),
  );
  const streamRequests = on(server, "stream-request");
  await once(server.listen(0, "127.0.0.1"), "listening");
  const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  responders.set(origin, buildBody);
  onTestFinished(() => {
    responders.delete(origin);
    for (const socket of streamServer.clients) socket.terminate();
    server.close().closeAllConnections();
  });
  return {
    url: origin,
    requests,
    market,
    network,
    countRequests: () => requestCount,
    async receiveStreamRequest(expectsStatus = false) {
      const [request, socket] = (await streamRequests.next()).value;
      const isSkipped = request.type === "differences" || (request.topic === "status") !== expectsStatus;
      if (isSkipped) return this.receiveStreamRequest(expectsStatus);
      const sendMessage: ReceivedRequest["sendMessage"] = (type, height, fields) => {
        const position = { height, final_height: height - 2, cursor: `${height}:hash` };
        socket.send(JSON.stringify({ type, topic: request.topic, ...position, ...fields }));
      };
      return { request, socket, sendMessage };
    },
  };
}

export function createClient(nodes: FakeNode[], options?: Partial<TradingClientOptions>): TradingClient {
  const signer = new PrivateKey(new Uint8Array(32));
  const client = new TradingClient({ urls: nodes.map(({ url }) => url), signer, pollIntervalMs: 1, ...options });
  onTestFinished(() => client.close());
  return client;
}
