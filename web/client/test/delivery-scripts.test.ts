// Runs the scripts that the Go client also passes. testdata/client/README.md has their format.

import { readdirSync, readFileSync } from "node:fs";
import { describe, expect, test } from "vitest";
import { DeliveryMachine } from "../src/delivery/machine.js";
import type { Delivery, ErrorInput, Input, Output, Statement, Ticket, Verdict } from "../src/delivery/messages.js";

const DIRECTORY = new URL("../../../testdata/client/delivery/", import.meta.url);

/** The words of a line after its command. */
class Arguments {
  constructor(readonly words: string[]) {}

  getText(name: string): string | undefined {
    return this.words.find((word) => word.startsWith(`${name}=`))?.slice(name.length + 1);
  }

  getNumber(name: string, defaultValue = 0): number {
    return Number(this.getText(name) ?? defaultValue);
  }

  hasFlag(name: string): boolean {
    return this.words.includes(name);
  }
}

function createMachine(options: Arguments, credits: number[]): DeliveryMachine {
  return new DeliveryMachine({
    nodeCount: options.getNumber("nodes", 1),
    retryDelayMs: options.getNumber("retry_delay_ms", 500),
    inclusionBlocksMax: options.getNumber("inclusion_blocks_max", 3),
    refusalBlocksMax: options.getNumber("refusal_blocks_max"),
    hasCredit: (node) => credits[node] > 0 && credits[node]-- > 0,
    getResponseMs: () => options.getNumber("response_ms", 1750),
    addJitter: (delayMs) => delayMs,
  });
}

function parseStatement(word: string): Statement {
  const [id, stage, code, final] = word.split(":");
  return { id, stage, refusal: code && { code, final: final === "final" } } as Statement;
}

function parseInput(command: string, options: Arguments, nowMs: number): Input {
  const [id, second] = options.words;
  const [node, lane, sequence] = [
    options.getNumber("node"),
    options.getNumber("lane", 1),
    options.getNumber("sequence"),
  ];
  const deadlineMs = nowMs + options.getNumber("timeout_ms", 3_600_000);
  switch (command) {
    case "call":
      return { type: "call", ticket: { id, deadlineMs } as Ticket };
    case "credit":
      return { type: "credit" };
    case "add": {
      const kind = (options.getText("kind") ?? "other") as Delivery["kind"];
      const [isPayment, isResumed, isKeyless] = ["payment", "resumed", "keyless"].map((name) => options.hasFlag(name));
      const cancelsAll = options.hasFlag("cancels_all");
      return {
        type: "add",
        delivery: { id, lane, sequence, kind, cancelsAll, isPayment, isResumed, isKeyless, deadlineMs },
      };
    }
    case "update": {
      const [height, nextUpdateMs, pauseMs] = ["height", "next_ms", "pause_ms"].map((name) => options.getNumber(name));
      const statements = options.words.filter((word) => word.includes(":")).map(parseStatement);
      return { type: "update", node, height, isStale: options.hasFlag("stale"), nextUpdateMs, pauseMs, statements };
    }
    case "error": {
      const [retryAfterMs, pausesOrders] = [options.getNumber("retry_after_ms"), options.hasFlag("pause")];
      const kind = id as ErrorInput["kind"];
      return {
        type: "error",
        node,
        ids: options.words,
        kind,
        retryAfterMs,
        pausesOrders,
        code: options.getText("code"),
      };
    }
    case "verdict":
      return { type: "verdict", id, verdict: second as Verdict };
    case "account":
      return { type: "account", lane, sequence };
    case "remove":
      return { type: "remove", id };
    default:
      throw new Error(`command ${command} is unknown`);
  }
}

function formatOutput(output: Output): string {
  switch (output.type) {
    case "sign":
    case "no_credit":
      return `${output.type} ${(output.ticket as Ticket & { id: string }).id}`;
    case "send":
    case "release":
      return `${output.type} node=${output.node} ${output.ids.join(" ")}`;
    case "progress":
      return `progress ${output.id} ${output.stage}`;
    case "verify":
      return `verify ${output.id} node=${output.node} ${output.claim}`;
    case "sign_no_op":
      return `sign_no_op lane=${output.lane} sequence=${output.sequence}`;
    case "read_account":
      return `read_account lane=${output.lane}`;
    case "failed":
      return `failed ${output.id} ${output.code}`;
    default:
      return `${output.type} ${output.id}`;
  }
}

class ScriptRunner {
  readonly #credits: number[] = [];
  #machine = createMachine(new Arguments([]), this.#credits);
  #nowMs = 0;

  runLine(line: string): string[] {
    const [command, ...words] = line.split(/\s+/);
    const options = new Arguments(words);
    const node = options.getNumber("node");
    if (command === "credit") this.#credits[node] = (this.#credits[node] ?? 0) + options.getNumber("amount");
    if (command === "config") this.#machine = createMachine(options, this.#credits);
    else if (command === "select") this.#machine.node = Number(words[0]);
    else if (command === "sleep") this.#nowMs += Number(words[0]);
    else if (command === "wait") return this.#advanceClock(Number(words[0])).map(formatOutput);
    else if (command === "next_sequence") {
      return [`sequence ${this.#machine.getNextSequence(options.getNumber("lane", 1), options.getNumber("sequence"))}`];
    } else return this.#machine.step(this.#nowMs, parseInput(command, options, this.#nowMs)).map(formatOutput);
    return [];
  }

  #advanceClock(durationMs: number): Output[] {
    const outputs: Output[] = [];
    const endMs = this.#nowMs + durationMs;
    for (let tickCount = 0; this.#machine.getWakeTimeMs() <= endMs; tickCount++) {
      expect(tickCount, "the number of ticks").toBeLessThan(1000);
      this.#nowMs = Math.max(this.#nowMs, this.#machine.getWakeTimeMs());
      outputs.push(...this.#machine.step(this.#nowMs, { type: "tick" }));
    }
    this.#nowMs = endMs;
    return outputs;
  }
}

describe.each(readdirSync(DIRECTORY))("%s", (fileName) => {
  const text = readFileSync(new URL(fileName, DIRECTORY), "utf8").replace(/ *#.*/g, "");
  const cases = text.split(/^== /m).map((script) => script.trim().split(/\n+(?![>\n])/));
  test.each(cases.slice(1).map(([name, ...steps]) => [name, steps] as const))("%s", (_name, steps) => {
    const runner = new ScriptRunner();
    for (const [index, step] of steps.entries()) {
      const [line, ...expected] = step.split(/\n+> /);
      expect(runner.runLine(line).sort(), `step ${index + 1}: ${line}`).toEqual(expected.sort());
    }
  });
});
