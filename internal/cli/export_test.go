package cli

// FormatSettleArguments is exported for the package's external tests.
var FormatSettleArguments = formatSettleArguments
