import { expect, test } from "vitest";
import { createClient, startFakeNode } from "./fake-node.js";

test("a large update is one event, without the parts of a connection that was lost", async () => {
  const node = await startFakeNode();
  const event = createClient([node]).watchOrders().next();
  const buildPart = (id: string): object => ({ account: { orders: [{ id }] }, continues: true, cursor: undefined });
  const lost = await node.receiveStreamRequest();
  lost.sendMessage("update", 5, buildPart("1"));
  lost.socket.close();
  const { sendMessage } = await node.receiveStreamRequest();
  for (const id of ["1", "2"]) sendMessage("update", 5, buildPart(id));
  sendMessage("update", 5, { account: { fills: [] } });
  expect((await event).value).toMatchObject({ cursor: "5:hash", items: [{ id: "1" }, { id: "2" }] });
});
