package store

import (
	"fmt"
	"slices"
)

// Months is how many files the reports take turns in: the present month's, and those of a whole year before it.
const Months = 13

var monthFiles = func() (files []File) {
	for i := range Months {
		files = append(files, File(fmt.Sprintf("month.%02d", i)))
	}
	return files
}()

// MonthFile is the i-th of those.
func MonthFile(i int) File { return monthFiles[i] }

func (f File) isMonth() bool { return slices.Contains(monthFiles, f) }

// SaveWear is the bytes of flash that it takes to Save a value.
func SaveWear(value any) int { return pageBytes + len(bodyOf(value)) }
