import { type AssetRules, BadRequest, formatAmount, parseAmount } from "@kaldera/client";
import { assert, bigInt, integer, property } from "fast-check";
import { describe, expect, test, vi } from "vitest";

const POINT_LOCALES = ["en-US", "de-CH", "en-IN", "ja-JP", "ar-EG"];
const COMMA_LOCALES = ["de-DE", "fr-FR", "pt-BR"];

/** Loads the page's formatters and parsers as a browser with this locale does. */
async function loadModules(locale: string) {
  vi.resetModules();
  const spy = vi.spyOn(Number.prototype, "toLocaleString").mockImplementation(function (this: number) {
    return new Intl.NumberFormat(locale).format(this);
  });
  // The parsers catch only the error classes of their own copy of the client.
  const client = await import("@kaldera/client");
  const modules = { ...(await import("../src/format")), ...(await import("../src/validation")) };
  spy.mockRestore();
  const parseUnits = (text: string, decimals = 3) =>
    modules.parseDecimalField(text, decimals, (decimal) => client.parseAmount(decimal, decimals));
  return { ...modules, parseUnits };
}

describe.each([...POINT_LOCALES, ...COMMA_LOCALES])("in %s", (locale) => {
  test("a field reads each amount and count that the page prints, with the same value", async () => {
    const page = await loadModules(locale);
    assert(
      property(
        bigInt(1n, 10n ** 18n),
        integer({ min: 0, max: 17 }),
        integer({ min: 0, max: 8 }),
        (seed, shift, decimals) => {
          const units = seed / 10n ** BigInt(shift) + 1n;
          const amount = formatAmount(units, decimals);
          for (const text of [
            page.formatDecimal(amount),
            page.formatDecimalField(amount),
            page.localizeDecimals(amount),
          ]) {
            expect(page.parseUnits(text, decimals), text).toEqual({ value: units });
          }
        },
      ),
      { numRuns: 2000 },
    );
    for (const count of [1, 999, 1000, 28_800, 1_234_567]) {
      expect(page.parseCount(page.formatInteger(count), 2_000_000, "blocks")).toBe(count);
    }
  });

  test.each([
    ["1,5", "1.5"],
    ["1.5", "1.5"],
    ["0,125", "0.125"],
    ["0.125", "0.125"],
    [",5", "0.5"],
    ["1,2500", "1.25"],
    ["1,234.5", "1234.5"],
    ["1.234,5", "1234.5"],
    ["1,234,567", "1234567"],
    ["1.234.567", "1234567"],
    ["1 500", "1500"],
    ["1\u00a0500,25", "1500.25"],
    ["1\u202f500.250", "1500.25"],
    ["1’500.25", "1500.25"],
  ])("%s can only mean %s", async (text, expected) => {
    expect((await loadModules(locale)).parseUnits(text)).toEqual({ value: parseAmount(expected, 3) });
  });

  test.each([
    "1,2,3",
    "1.234.5",
    "1,234,5",
    "1 5",
    "1,23.4",
    "1,234 567",
    "0,123.4",
    "1e3",
    "-1",
    "10²",
    ",",
    "1,5 COIN",
  ])("%s is refused", async (text) => {
    expect((await loadModules(locale)).parseUnits(text).error).toMatch(/is not a decimal number such as 12[.,]5/);
  });
});

test.each([
  { locale: "en-US", own: "1.500", other: "1,500", advice: "“1,500” is ambiguous: enter 1500 or 1.500." },
  { locale: "de-DE", own: "1,500", other: "1.500", advice: "“1.500” is ambiguous: enter 1500 or 1,500." },
])("in $locale, $own is one and a half and $other is refused", async ({ locale, own, other, advice }) => {
  const { parseUnits } = await loadModules(locale);
  expect(parseUnits(own)).toEqual({ value: 1500n });
  expect(parseUnits(other)).toEqual({ error: advice });
});

test("with a decimal comma, amounts, percentages and the sentences of the node and the client have it too", async () => {
  const page = await loadModules("de-DE");
  expect(page.formatUnits(1_500_000n, { symbol: "COIN", decimals: 3 } as AssetRules)).toBe("1\u202f500,000 COIN");
  expect([page.formatBasisPoints(1185), page.formatPercentage(-1.5)]).toEqual(["11,85%", "-1,50%"]);
  expect(page.formatError(new BadRequest("amount 1.2345 is below 2.000"))).toBe("Amount 1,2345 is below 2,000.");
  expect(page.localizeDecimals(String.raw`Paid 1.500 (at 4.000) with memo "a \" 2.500" via 10.0.0.1 in v1.2.`)).toBe(
    String.raw`Paid 1,500 (at 4,000) with memo "a \" 2.500" via 10.0.0.1 in v1.2.`,
  );
});
