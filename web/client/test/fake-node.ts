import { on, once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { onTestFinished } from "vitest";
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

/** Starts an HTTP and WebSocket server on loopback for the duration of the test. */
export async function startFakeNode(handleRequest: RequestHandler = () => ({})): Promise<FakeNode> {
  const requests: URL[] = [];
  const market = { ...MARKET };
  const network = { chain_id: CHAIN_ID, custody_address: CUSTODY_ADDRESS, catalog: CATALOG };
  let requestCount = 0;
  const server = createServer(async (request, response) => {
    const url = new URL(request.url ?? "", "http://localhost");
    let body: object = network;
    requestCount++;
    if (url.pathname === "/v1/markets") {
      body = { items: [market] };
    } else if (url.pathname !== "/v1/network") {
      requests.push(url);
      body = await handleRequest(url, request.method === "POST" ? await json(request) : undefined);
    }
    if (Symbol.asyncIterator in body) {
      for await (const line of body as AsyncIterable<unknown>) response.write(`${JSON.stringify(line)}\n`);
      response.end();
      return;
    }
    response
      .writeHead("status" in body && typeof body.status === "number" ? body.status : 200)
      .end(JSON.stringify(body));
  });
  const streamServer = new WebSocketServer({ server }).on("connection", (socket) =>
    socket.on("message", (data) => server.emit("stream-request", JSON.parse(String(data)), socket)),
  );
  const streamRequests = on(server, "stream-request");
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => {
    for (const socket of streamServer.clients) socket.terminate();
    server.close().closeAllConnections();
  });
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    requests,
    market,
    network,
    countRequests: () => requestCount,
    async receiveStreamRequest(expectsStatus = false) {
      const [request, socket] = (await streamRequests.next()).value;
      if ((request.topic === "status") !== expectsStatus) return this.receiveStreamRequest(expectsStatus);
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
