package mixing_test

import (
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestMain(m *testing.M) { testenv.RunSimulations(m) }
