package main

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
)

func filterList[T any](list []T, isKept func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return !isKept(item) })
}

func convertList[T, R any](list []T, convert func(T) R) (converted []R) {
	for _, item := range list {
		converted = append(converted, convert(item))
	}
	return converted
}

func truncateList[T any](list []T, countMax int) []T { return list[:min(len(list), countMax)] }

// listNewest returns up to countMax items from the end of list, the last first.
func listNewest[T any](list []T, countMax int) []T {
	newest := slices.Clone(list[max(0, len(list)-countMax):])
	slices.Reverse(newest)
	return newest
}

// encodeContent returns the JSON of value without its flags "final", which depend on the time of the answer.
func encodeContent(value any) string {
	encoded, _ := json.Marshal(value) // The API's types always encode.
	if string(encoded) == "[]" {
		return "null"
	}
	return strings.ReplaceAll(string(encoded), `"final":true`, `"final":false`)
}

// requireEqual counts a comparison of subject by encodeContent. A violation shows the first difference.
func (r *result) requireEqual(source any, subject string, actual, expected any) bool {
	const excerptBytes = 100
	r.evidence[subject]++
	actualText, expectedText, index := encodeContent(actual), encodeContent(expected), 0
	for index < min(len(actualText), len(expectedText)) && actualText[index] == expectedText[index] {
		index++
	}
	getExcerpt := func(text string) string {
		return text[max(0, index-excerptBytes):min(len(text), index+excerptBytes)]
	}
	return r.require(actualText == expectedText, "%s: wrong %s: %s, expected %s", source, subject, getExcerpt(actualText), getExcerpt(expectedText))
}

var inclusionPattern = regexp.MustCompile(`"height":(\d+),"timestamp_ms":\d+,"final":(true|false)`)

// checkFinalFlags requires that exactly the records of body at or below finalHeight are marked final.
func checkFinalFlags(r *result, source any, body []byte, finalHeight uint64) {
	for _, match := range inclusionPattern.FindAllSubmatch(body, -1) {
		height := uint64(parseUnits(string(match[1])))
		if !r.require((height <= finalHeight) == (string(match[2]) == "true"), "%s: a record of block %d has final=%s at final height %d", source, height, match[2], finalHeight) {
			return
		}
	}
}
