// Package reference checks the Markdown files against each other and against the source code.
package reference
