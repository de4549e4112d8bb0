package bucket

import (
	"encoding/csv"
	"errors"
	"strings"
	"unicode"

	"vouch/internal/config"
)

// ParseCredentials reads one access key from AWS's credentials file, its console's CSV, or lines of an environment.
// No error quotes the text.
func ParseCredentials(raw []byte) (access, secret string, _ error) {
	text, err := config.Text(raw)
	if err != nil {
		return "", "", errors.New("the credentials are not text")
	}
	for _, field := range fields(string(text)) {
		var into *string
		switch name := letters(field[0]); {
		case strings.HasSuffix(name, "sessiontoken"):
			return "", "", errors.New("those credentials are a session's, and will expire: use an access key that lasts")
		case strings.HasSuffix(name, "secretaccesskey"), strings.HasSuffix(name, "secretkey"):
			into = &secret
		case strings.HasSuffix(name, "accesskeyid"), strings.HasSuffix(name, "accesskey"):
			into = &access
		default:
			continue
		}
		value := strings.Trim(field[1], " \t\r\"'")
		if *into != "" && *into != value {
			return "", "", errors.New("the credentials have several access keys: keep only the vault's")
		} else if strings.ContainsFunc(value, func(r rune) bool { return r <= ' ' || r > '~' }) {
			return "", "", errors.New("a key in the credentials has a space or a character that is not ASCII")
		}
		*into = value
	}
	if access == "" || secret == "" {
		return "", "", errors.New("the credentials need two lines, aws_access_key_id = … and aws_secret_access_key = …")
	}
	return access, secret, nil
}

// fields returns each name and its value.
func fields(text string) (all [][2]string) {
	if rows, err := csv.NewReader(strings.NewReader(text)).ReadAll(); err == nil && len(rows) > 1 && len(rows[0]) > 1 {
		for _, row := range rows[1:] {
			for i, value := range row {
				all = append(all, [2]string{rows[0][i], value})
			}
		}
		return all
	}
	for line := range strings.SplitSeq(text, "\n") {
		if name, value, found := strings.Cut(line, "="); found && !strings.ContainsAny(name, "#;") {
			all = append(all, [2]string{name, value})
		}
	}
	return all
}

func letters(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}
